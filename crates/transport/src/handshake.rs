//! How a stream begins, and its frames. Frames go one way, from the node that dialled.
//!
//! ```text
//! hello   = version:u8 sender:u64 public_key mac      the dialler knows the secret, and whom it wants
//! welcome = public_key mac                            so does the other, and it is that node
//! frame   = length:u32 sealed(parcel) tag             the first is empty: the hello was no replay
//! ```
//!
//! The key follows from the secret and an X25519 exchange, as in Noise's `NNpsk0`. A stranger is
//! turned away by the MAC, before it has cost any curve arithmetic or any memory.

use std::io::{self, ErrorKind};

use aws_lc_rs::agreement::{EphemeralPrivateKey, UnparsedPublicKey, X25519, agree_ephemeral};
use aws_lc_rs::rand::SystemRandom;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::keys::{ANYONE, Cipher, NOT_OURS, Purpose, Root, TAG_BYTES, WIRE_VERSION};

pub(crate) const LENGTH_BYTES: usize = 4;

/// One end of a stream whose handshake is done.
pub(crate) struct Session {
    cipher: Cipher,
    frames: u64,
}

impl Session {
    /// Turns `frame`, which is room for the length and then a parcel, into what goes on the wire.
    pub fn seal(&mut self, frame: &mut Vec<u8>) {
        self.cipher.seal(self.frames, frame, LENGTH_BYTES);
        self.frames += 1;
        let length = (frame.len() - LENGTH_BYTES) as u32;
        frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    }

    /// Turns what followed a frame's length into its parcel.
    pub fn open(&mut self, sealed: &mut Vec<u8>) -> io::Result<()> {
        let length = self.cipher.open(self.frames, sealed).ok_or_else(stranger)?.len();
        self.frames += 1;
        sealed.truncate(length);
        Ok(())
    }
}

pub(crate) async fn dial(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    root: &Root,
    me: u64,
    receiver: u64,
) -> io::Result<Session> {
    let (private, public) = key_pair()?;
    let hello = hello_mac(root, me, receiver, &public);
    stream.write_all(&[&[WIRE_VERSION][..], &me.to_le_bytes(), &public, hello.as_bytes()].concat()).await?;

    let (theirs, mac): ([u8; 32], [u8; 32]) = (read(stream).await?, read(stream).await?);
    let welcome = root.derive(Purpose::Welcome, &[hello.as_bytes(), &theirs]);
    if welcome != mac {
        return Err(stranger());
    }
    let mut session = agree(root, welcome, private, &theirs)?;
    let mut proof = vec![0; LENGTH_BYTES];
    session.seal(&mut proof);
    stream.write_all(&proof).await?;
    Ok(session)
}

/// Gives the session, who dialled, and the secret that they proved.
pub(crate) async fn answer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    roots: &[Root],
    me: u64,
) -> io::Result<(Session, u64, Root)> {
    let version = stream.read_u8().await?;
    if version != WIRE_VERSION {
        let reason = format!("it does not speak version {WIRE_VERSION} of the peer protocol");
        return Err(io::Error::new(ErrorKind::InvalidData, reason));
    }
    let sender = stream.read_u64_le().await?;
    let (theirs, mac): ([u8; 32], [u8; 32]) = (read(stream).await?, read(stream).await?);
    let knows = |root: &&Root| [me, ANYONE].iter().any(|&id| hello_mac(root, sender, id, &theirs) == mac);
    let root = roots.iter().find(knows).ok_or_else(stranger)?;

    let (private, public) = key_pair()?;
    let welcome = root.derive(Purpose::Welcome, &[&mac, &public]);
    stream.write_all([public, welcome.into()].as_flattened()).await?;
    let mut session = agree(root, welcome, private, &theirs)?;
    let proof: [u8; LENGTH_BYTES + TAG_BYTES] = read(stream).await?;
    session.open(&mut proof[LENGTH_BYTES..].to_vec())?;
    Ok((session, sender, *root))
}

fn hello_mac(root: &Root, sender: u64, receiver: u64, public: &[u8; 32]) -> blake3::Hash {
    root.derive(Purpose::Hello, &[&sender.to_le_bytes(), &receiver.to_le_bytes(), public])
}

fn key_pair() -> io::Result<(EphemeralPrivateKey, [u8; 32])> {
    let no_key = |_| io::Error::other("the system has no randomness to give");
    let private = EphemeralPrivateKey::generate(&X25519, &SystemRandom::new()).map_err(no_key)?;
    let public = private.compute_public_key().map_err(no_key)?;
    Ok((private, public.as_ref().try_into().expect("an X25519 key is 32 bytes")))
}

/// The welcome's MAC covers everything said before it.
fn agree(
    root: &Root,
    welcome: blake3::Hash,
    mine: EphemeralPrivateKey,
    theirs: &[u8],
) -> io::Result<Session> {
    let derive = |shared: &[u8]| root.derive(Purpose::Stream, &[welcome.as_bytes(), shared]);
    let theirs = UnparsedPublicKey::new(&X25519, theirs);
    let key = agree_ephemeral(mine, theirs, stranger(), |shared| Ok(derive(shared)))?;
    Ok(Session { cipher: Cipher::new(key), frames: 0 })
}

async fn read<const N: usize>(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).await?;
    Ok(bytes)
}

fn stranger() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, NOT_OURS)
}

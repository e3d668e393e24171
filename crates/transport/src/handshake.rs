//! The Noise handshake, `IXpsk0`: a hello and a welcome, in which each end shows its card and its credential.
//!
//! IX is the pattern in which neither end knows the other's public key beforehand, as with a seed. The session's
//! keys depend on both ends' ephemeral keys, so a recording stays closed to whoever later steals every stored key.
//! A hello proves nothing about its sender and may be a replay, so it carries no message, and the responder makes
//! no use of the session until the initiator has sealed something with it.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use snow::{Builder, HandshakeState};

use crate::credential::{
    AdmissionPublicKey, Card, Credential, MAX_PROOF_BYTES, NodeKey, Refusal, Removal,
};
use crate::keys::{ClusterKey, SessionKeys, TAG_BYTES, random_bytes};
use crate::packet::{HandshakePacket, Kind, NOISE_MESSAGE_BYTES, SessionId};
use crate::version::WireVersion;

const PROTOCOL: &str = "Noise_IXpsk0_25519_AESGCM_SHA256";
/// What a Noise message leaves after an ephemeral key, a sealed static key and the payload's tag.
const PAYLOAD_BYTES: usize = NOISE_MESSAGE_BYTES - 32 - (32 + TAG_BYTES) - TAG_BYTES;

/// The payload of both messages. It is padded with zeros, so a later build may add optional fields at the end.
#[derive(Serialize, Deserialize)]
struct Introduction {
    wire: WireVersion,
    card: Card,
    credential: Credential,
    /// In a welcome: the initiator's credential is revoked. To make room, the card then leaves its data center to the credential.
    removal: Option<Removal>,
    /// In a hello: the [`mark`] of the address that the responder must advertise. Any other node that is shown the hello
    /// ignores it. A seed is called without this, since its address need not be the one that it advertises.
    called: Option<[u8; 8]>,
    upkeep: Upkeep,
}

/// How a node looks after a link's connections. The initiator's choice holds, unless the responder cannot resume.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Upkeep {
    /// As in release 0.3.0, whose padding reads as this. The initiator dials at once, and the link ends with any of its connections.
    Rigid,
    /// The initiator dials at once, so that no large message waits for that, and again whenever the link resumes.
    Ready,
    OnDemand,
}

fn mark(addr: SocketAddr) -> [u8; 8] {
    // An IPv6 address's scope means nothing on another machine.
    let hash = blake3::hash(format!("{} {}", addr.ip(), addr.port()).as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// What this node shows in a handshake, and what it asks of the other end.
pub(crate) struct Identity {
    pub card: Card,
    pub credential: Credential,
    private_key: [u8; 32],
    admission: AdmissionPublicKey,
    pub wire: WireVersion,
    /// For the links that it begins from now on.
    pub upkeep: Upkeep,
}

/// A handshake that this node has begun. The same hello is sent until it is answered, so a dead peer costs no
/// public-key work, and an answer counts however late it is.
pub(crate) struct Initiation {
    state: Box<HandshakeState>,
    pub hello: HandshakePacket,
    /// Only the node that advertises the dialled address will answer.
    pub is_addressed: bool,
    upkeep: Upkeep,
}

/// The result of a handshake.
pub(crate) struct Agreement {
    pub id: SessionId,
    pub peer: Card,
    pub wire: WireVersion,
    /// The peer's. Its signature has been checked, but it may be revoked.
    pub credential: Credential,
    /// As in the peer's [`Introduction`].
    pub removal: Option<Removal>,
    pub keys: Arc<SessionKeys>,
    pub is_initiator: bool,
    pub upkeep: Upkeep,
    /// The session ends when this key's secret is retired.
    pub cluster_key: ClusterKey,
}

impl Identity {
    /// `None` if the names are too long for a handshake.
    pub fn new(
        card: Card,
        key: NodeKey,
        admission: AdmissionPublicKey,
        wire: WireVersion,
    ) -> Option<Self> {
        let identity = Self {
            card,
            credential: key.credential,
            private_key: key.private_key,
            admission,
            wire,
            upkeep: Upkeep::Ready,
        };
        let longest = Removal {
            until: u64::MAX,
            proof: vec![0; MAX_PROOF_BYTES],
        };
        identity.payload(None, Some(identity.card.addr))?;
        identity.payload(Some(longest), None).map(|_| identity)
    }

    pub fn replace_key(&mut self, key: NodeKey) {
        (self.credential, self.private_key) = (key.credential, key.private_key);
    }

    fn payload(
        &self,
        removal: Option<Removal>,
        called: Option<SocketAddr>,
    ) -> Option<[u8; PAYLOAD_BYTES]> {
        let mut payload = [0; PAYLOAD_BYTES];
        let (mut card, credential) = (self.card.clone(), self.credential.clone());
        if removal.is_some() {
            card.dc.clear();
        }
        postcard::to_slice(
            &Introduction {
                wire: self.wire,
                card,
                credential,
                removal,
                called: called.map(mark),
                upkeep: self.upkeep,
            },
            &mut payload,
        )
        .ok()?;
        Some(payload)
    }

    /// A hello that any node of the cluster will answer.
    pub fn initiate(&self, cluster_key: ClusterKey) -> Initiation {
        self.call(cluster_key, None)
    }

    /// A hello for the node that advertises `addr`, and no other.
    pub fn initiate_with(&self, addr: SocketAddr, cluster_key: ClusterKey) -> Initiation {
        self.call(cluster_key, Some(addr))
    }

    fn call(&self, cluster_key: ClusterKey, called: Option<SocketAddr>) -> Initiation {
        let session = SessionId(random_bytes());
        let mut state = self.begin(session, &cluster_key, true);
        let noise = self
            .write(&mut state, None, called)
            .expect("the first message depends on no input");
        let hello = HandshakePacket {
            kind: Kind::Hello,
            session,
            stamp: Duration::ZERO,
            noise,
            cluster_key,
        };
        Initiation {
            state: Box::new(state),
            hello,
            is_addressed: called.is_some(),
            upkeep: self.upkeep,
        }
    }

    /// Returns the welcome to send. `revocation_of` gives what the welcome is to say of the initiator's credential.
    pub fn respond(
        &self,
        hello: &HandshakePacket,
        revocation_of: impl FnOnce(&Credential) -> Option<Removal>,
    ) -> Result<(HandshakePacket, Agreement), Refusal> {
        let mut state = self.begin(hello.session, &hello.cluster_key, false);
        let peer = self.read(&mut state, hello)?;
        if peer.called.is_some_and(|it| it != mark(self.card.addr)) {
            return Err(Refusal::Misdirected);
        }
        let noise = self.write(&mut state, revocation_of(&peer.credential), None)?;
        let welcome = HandshakePacket {
            kind: Kind::Welcome,
            noise,
            ..*hello
        };
        Ok((welcome, agree(&mut state, hello, self.upkeep, peer)))
    }

    pub fn finish(
        &self,
        mut initiation: Initiation,
        welcome: &HandshakePacket,
    ) -> Result<Agreement, Refusal> {
        let peer = self.read(&mut initiation.state, welcome)?;
        Ok(agree(
            &mut initiation.state,
            &initiation.hello,
            initiation.upkeep,
            peer,
        ))
    }

    fn begin(
        &self,
        session: SessionId,
        cluster_key: &ClusterKey,
        is_initiator: bool,
    ) -> HandshakeState {
        let build = || {
            let builder = Builder::new(PROTOCOL.parse()?).prologue(&session.0)?;
            let builder = builder
                .psk(0, &cluster_key.psk)?
                .local_private_key(&self.private_key)?;
            if is_initiator {
                builder.build_initiator()
            } else {
                builder.build_responder()
            }
        };
        build().expect("the protocol's name and the keys' lengths are fixed")
    }

    fn write(
        &self,
        state: &mut HandshakeState,
        removal: Option<Removal>,
        called: Option<SocketAddr>,
    ) -> Result<Vec<u8>, Refusal> {
        let payload = self
            .payload(removal, called)
            .expect("the longest payload was tried at the start");
        let mut noise = vec![0; NOISE_MESSAGE_BYTES];
        state
            .write_message(&payload, &mut noise)
            .map_err(|_| Refusal::NotOurs)?;
        Ok(noise)
    }

    fn read(
        &self,
        state: &mut HandshakeState,
        packet: &HandshakePacket,
    ) -> Result<Introduction, Refusal> {
        let mut payload = [0; PAYLOAD_BYTES];
        state
            .read_message(&packet.noise, &mut payload)
            .map_err(|_| Refusal::NotOurs)?;
        let mut peer: Introduction =
            postcard::from_bytes(&payload).map_err(|_| Refusal::NotOurs)?;
        if peer.removal.is_some() {
            peer.card.dc.clone_from(&peer.credential.dc);
        }
        let public_key = state.get_remote_static().unwrap_or_default();
        peer.credential
            .check(self.admission, public_key, &peer.card.name, &peer.card.dc)?;
        if !self.wire.works_with(peer.wire) {
            return Err(Refusal::OtherVersion {
                theirs: peer.wire,
                ours: self.wire,
            });
        }
        Ok(peer)
    }
}

/// Takes the keys out of `snow`, whose transport mode has neither our cipher nor our channels: see [`SessionKeys`].
fn agree(
    state: &mut HandshakeState,
    hello: &HandshakePacket,
    own: Upkeep,
    peer: Introduction,
) -> Agreement {
    let (initiators, responders) = state.dangerously_get_raw_split();
    let is_initiator = state.is_initiator();
    let keys = match is_initiator {
        true => SessionKeys::new(initiators, responders),
        false => SessionKeys::new(responders, initiators),
    };
    let upkeep = match [own, peer.upkeep] {
        both if both.contains(&Upkeep::Rigid) => Upkeep::Rigid,
        both => both[usize::from(!is_initiator)],
    };
    let Introduction {
        card: peer,
        wire,
        credential,
        removal,
        ..
    } = peer;
    Agreement {
        id: hello.session,
        peer,
        wire,
        credential,
        removal,
        keys: Arc::new(keys),
        is_initiator,
        upkeep,
        cluster_key: hello.cluster_key,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::credential::AdmissionKey;
    use crate::fuzz::{cluster_key, identity};
    use crate::keys::Channel;

    /// Whether `receiver` opens what `sender` seals.
    fn opens(sender: &Agreement, receiver: &Agreement) -> bool {
        let mut sealed = b"two mugs".to_vec();
        sender.keys.seal(Channel::Datagrams, 0, &mut sealed, 0);
        receiver
            .keys
            .open(Channel::Datagrams, 0, &mut sealed)
            .is_some()
    }

    /// The thief has the recorded handshake, the cluster's secret, and the private keys of both ends.
    #[test]
    fn no_stored_key_opens_a_recording() {
        let (a, b) = (identity("a"), identity("b"));
        let initiation = a.initiate(cluster_key());
        let (welcome, at_b) = b.respond(&initiation.hello, |_| None).unwrap();
        let (_, thief_as_b) = b.respond(&initiation.hello, |_| None).unwrap();
        let at_a = a.finish(initiation, &welcome).unwrap();
        assert!(opens(&at_a, &at_b) && opens(&at_b, &at_a));
        assert!(
            !opens(&at_a, &at_a),
            "a packet that is sent back must not open"
        );
        assert!(!opens(&at_a, &thief_as_b));

        let mut state = a.begin(welcome.session, &cluster_key(), true);
        a.write(&mut state, None, None).unwrap();
        assert!(
            a.read(&mut state, &welcome).is_err(),
            "the thief, as a, could read the welcome"
        );
    }

    /// A credential is no secret: every peer is shown it.
    #[test]
    fn a_copied_credential_is_refused_at_either_end() {
        let (honest, thief) = (
            identity("a"),
            Identity {
                private_key: random_bytes(),
                ..identity("b")
            },
        );
        assert_eq!(
            honest
                .respond(&thief.initiate(cluster_key()).hello, |_| None)
                .err(),
            Some(Refusal::OtherKey)
        );
        let initiation = honest.initiate(cluster_key());
        let (welcome, _) = thief.respond(&initiation.hello, |_| None).unwrap();
        assert_eq!(
            honest.finish(initiation, &welcome).err(),
            Some(Refusal::OtherKey)
        );
    }

    #[test]
    fn two_builds_shake_hands_only_if_the_newer_can_work_with_the_older() {
        let build = |name, own, oldest_peer| Identity {
            wire: WireVersion { own, oldest_peer },
            ..identity(name)
        };
        let old = build("old", 4, 4);
        for (own, oldest_peer, is_accepted) in
            [(4, 3, true), (5, 4, true), (5, 5, false), (6, 5, false)]
        {
            let new = build("new", own, oldest_peer);
            for (caller, called) in [(&old, &new), (&new, &old)] {
                let refusal = called
                    .respond(&caller.initiate(cluster_key()).hello, |_| None)
                    .err();
                let expected = Refusal::OtherVersion {
                    theirs: caller.wire,
                    ours: called.wire,
                };
                assert_eq!(refusal, (!is_accepted).then_some(expected));
            }
        }
    }

    #[test]
    fn both_ends_look_after_connections_as_the_initiator_does_unless_one_cannot_resume() {
        use Upkeep::{OnDemand, Ready, Rigid};
        assert_eq!(postcard::from_bytes(&[0]), Ok(Rigid));
        for (calling, called, agreed) in [
            (Ready, OnDemand, Ready),
            (OnDemand, Ready, OnDemand),
            (OnDemand, Rigid, Rigid),
            (Rigid, OnDemand, Rigid),
        ] {
            let (mut a, mut b) = (identity("a"), identity("b"));
            (a.upkeep, b.upkeep) = (calling, called);
            let initiation = a.initiate(cluster_key());
            let (welcome, at_b) = b.respond(&initiation.hello, |_| None).unwrap();
            let at_a = a.finish(initiation, &welcome).unwrap();
            assert_eq!([at_a.upkeep, at_b.upkeep], [agreed; 2]);
        }
    }

    #[test]
    fn the_longest_names_fit_a_handshake() {
        let (name, operator) = ("n".repeat(63), AdmissionKey::generate());
        let card = Card {
            name: format!("{name}~0badcafe"),
            dc: name.clone(),
            addr: "[::1]:65535".parse().unwrap(),
        };
        assert!(
            Identity::new(
                card,
                operator.admit(&name, &name, u64::MAX),
                operator.public(),
                WireVersion::only(u8::MAX)
            )
            .is_some()
        );
    }

    #[test]
    fn a_refusal_fits_beside_the_longest_names() {
        let (operator, long) = (crate::AdmissionKey::generate(), "x".repeat(63));
        let key = operator.admit(&long, &long, 2 * crate::FIRST_REMOVAL_NUMBER);
        let card = Card {
            name: format!("{long}~0badcafe"),
            dc: long,
            addr: "[::1]:65535".parse().unwrap(),
        };
        let wire = WireVersion {
            own: 100,
            oldest_peer: 100,
        };
        assert!(Identity::new(card, key, operator.public(), wire).is_some());
    }
}

//! Every duration of the channel. `journal/channel.md` has the measurements.

use std::time::Duration;

use cartwheel_wire::time::millis;

/// A peer is late when it has made no progress for this long, beyond a round trip.
pub const LATE: Duration = millis(50);
/// It is silent when it has answered nothing for this long, beyond two round trips. That leaves a write time to be
/// saved elsewhere within two seconds.
pub const SILENT: Duration = millis(1600);
/// Credit keeps the wait in a busy receiver's queue to about this.
pub const QUEUE: Duration = millis(20);
/// A background frame lets others pass that come up to this much later.
pub const GIVE_WAY: Duration = millis(100);
/// On a lossy link each datagram's frames go out again after this, which is as soon as a repeat cannot overtake its original.
pub const REPEAT: Duration = JITTER;
/// How long a node that has lost many frames, to all its peers together, takes its own link for full.
pub const CONGESTION_MEMORY: Duration = millis(2000);
/// On a quiet link, where a loss stalls no other frame, repeats end this long after the last one.
pub const LOSS_MEMORY: Duration = millis(10_000);
/// Frames keep to slow streams for this long after one has overtaken datagrams.
pub const CROWDING_MEMORY: Duration = millis(30_000);
/// A link that was found full gets neither repeats nor bursts for this long.
pub const REST: Duration = millis(10_000);

/// An acknowledgement waits this long for a packet that it can share, unless it is wanted at once.
pub const ACKNOWLEDGEMENT: Duration = millis(10);
/// One datagram may overtake another by this much, and a round trip may be this much longer than the last few.
pub const JITTER: Duration = millis(3);
/// The round trip of a peer that has never answered.
pub const FIRST_ROUND_TRIP: Duration = millis(50);
/// While the ration lasts: the longest pause between probes until a peer is silent, and the shortest afterwards.
pub const PROBE: Duration = millis(100);
/// The longest between those to a silent peer, so that a heal is known within two seconds.
pub const PROBE_IN_SILENCE: Duration = millis(1000);
/// It is this while more than a handful are silent and others are not, so that what waits for them does not all cross a healed cut at once.
pub const PROBE_BEYOND_A_CUT: Duration = millis(1800);
/// In congestion, the pause between the probes of one peer may grow by this for each peer that the node has.
pub const PROBE_SPACING: Duration = millis(5);
/// A node's ration is one probe in this time.
pub const PROBE_COST: Duration = millis(10);
/// The longest pause that the ration imposes, unless the node is congested, and that of a node in a crowd. Three of them fit into [`SILENT`].
pub const PROBE_IN_A_CROWD: Duration = millis(500);
/// When datagrams have gone unanswered for this long, the peer is also tried by stream. It is the shortest pause between
/// probes on a stream too, since TCP itself takes half as long to repair a loss.
pub const KNOCK: Duration = millis(400);
/// The longest pause between probes on a stream. Each costs a dial while the peer is silent.
pub const KNOCK_IN_SILENCE: Duration = millis(30_000);
/// The longest between those on a background stream, until the peer is silent.
pub const BACKGROUND_PROBE: Duration = millis(5000);
/// A peer that falls silent within this time of coming back has relapsed.
pub const RELAPSE_WITHIN: Duration = millis(30_000);
/// Symptoms count once in the first of these, and add the second to a node's strain. That drains as time passes.
pub const SYMPTOMS_PAUSE: Duration = millis(3000);
pub const SYMPTOMS_WEIGHT: Duration = millis(15_000);
/// Above the first of these the node is strained, which takes 15 s at the least. It stays so for no longer than the second.
pub const STRAIN_BEGINS: Duration = millis(70_000);
pub const STRAIN_MEMORY: Duration = millis(60_000);
/// A strained node probes one of all the peers that answer no datagram in this time.
pub const PROBE_UNDER_STRAIN: Duration = millis(1000);

---
topic: Wrong answers
---

# The systemd unit hid the device that tells of snapshots

*2027-01-09. Status: fixed.*

**Found by** a review by a model, of the files for deploying.

**How it showed.** Only by reading. The unit has never been run, and nor has this fix.

**Cause.** `PrivateDevices=yes` gives the service a `/dev` with only pseudo-devices. A node takes a missing `/dev/vmclock0` for a machine that has none.

**Fix.** `DevicePolicy=closed` denies the same devices, and `DeviceAllow` lets this one be read. If its file's mode keeps the service's user out, the node now warns.

**Cost.** The service can list `/dev`.

**Test.** None, since CI has no systemd and no such device.

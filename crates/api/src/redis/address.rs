//! A member's two Redis ports, as its record holds them: `host:6379@16379`.

/// Where a member speaks the Redis protocol.
pub struct RedisAddress {
    /// For any client. No command is redirected there.
    pub plain: String,
    /// What the slot map names. It is the plain one if the member has no cluster port.
    pub cluster: String,
}

impl RedisAddress {
    pub fn of(member: &cartwheel_ring::Member) -> Option<Self> {
        let record = member.redis_addr.as_deref()?;
        let (plain, cluster) = match record.split_once('@') {
            Some((plain, port)) => (plain, format!("{}:{port}", plain.rsplit_once(':')?.0)),
            None => (record, record.to_owned()),
        };
        Some(Self {
            plain: plain.to_owned(),
            cluster,
        })
    }

    pub(crate) fn record(plain: String, cluster_port: Option<u16>) -> String {
        match cluster_port {
            Some(port) => format!("{plain}@{port}"),
            None => plain,
        }
    }
}

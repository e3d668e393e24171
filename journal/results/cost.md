# The cost of an operation

These runs were on an idle virtual machine with 32 AMD EPYC cores. Nine nodes had a core each, with regional links and 0.1% loss. The old and new
code ran alternately, and every run is listed. No answer was wrong, refused or missing. Times are in ms, a p99 is that of the worst window in the
worst data center, and misses are in bold. [The journal](../cost-of-an-operation.md) explains the changes.

    bench/holiday --threads 6 --warm-up 3 --seconds 15                                   # plain
    bench/holiday --threads 6 --warm-up 3 --seconds 15 --idempotency-keys
    bench/holiday --threads 6 --warm-up 3 --seconds 15 --driver http --connections 150
    bench/holiday --threads 6 --warm-up 3 --seconds 30 --window 5 --rate 180000 --fault kill-dc

## At `484112e`

This commit also has leases and expiry. Each command above was given `--reads quorum` (then the default) or `--reads local` (for `bench/holiday` the flag is now `--cluster-reads`), and HTTP had the default number of connections.

| | | Operations per server CPU-second | Median read, write | Read p99 (50) | Write p99 (100) |
|---|---|---|---|---|---|
| Plain, 11,667 a second a core | `e889645` | 21,938; 22,193; 20,610 | 20, 22 | **52; 51; 52** | 36; 35; 37 |
| | Quorum reads | 21,204; 25,506; 24,948 | 24, 30 | **55; 56; 56** | 45; 44; 44 |
| | Local reads | 33,341; 28,621; 27,342 | 2.1, 38 | 4.2; 4.3; 4.4 | 72; 74; 73 |
| HTTP | Local reads | 18,972; 17,509; 18,306 | 2.2, 37 | 5.7; **59**; 46 | 50; 93; 78 |
| 20,000 a second a core, with a data center killed for 10 s | Local reads | 30,395; 32,233; 33,816 | 2.7, 42 | **221; 82; 85** | **176**; 91; **106** |

In the outage, the worst reads were those of the data center that had just come back. The other two stayed under 35 ms, but for one window of **57 ms**. The figure
for writes leaves out the window of the kill, in which they waited up to 561 ms (p99) for the dead data center's leases to end.

## Against Redis

    bench/versus-redis --runs 3 --reads local        # 484112e

Redis syncs every write and has two replicas, but it keeps everything in memory, and does not wait for them. Figures are operations per server CPU-second.

| | Cartwheel | Redis | Ratio | Target |
|---|---|---|---|---|
| Pipelines of 16 | 60,241; 48,833; 62,026 | 252,101; 215,606; 240,000 | **0.24** (0.23–0.26) | 0.5 |
| No pipelining | 31,692; 27,014; 29,500 | 65,960; 67,797; 62,687 | **0.47** (0.40–0.48) | 0.7 |

## An earlier draft, with quorum reads

*New* is a draft of `5069abe`, from before leases and expiry were added. It synced every 8 ms, where `5069abe` syncs every 4. It did 1.35 times as much as `e889645`,
where `484112e` does 1.14 times. The shorter time between syncs explains some of that, and we have not traced the rest.

| | | Operations per server CPU-second | Median read, write | Read p99 (50) | Write p99 (100) |
|---|---|---|---|---|---|
| Plain, 11,667 a second a core | `e889645` | 19,622; 20,770; 20,801 | 20, 23 | **52; 51; 51** | 37; 35; 36 |
| | New | 29,058; 27,004; 28,051 | 24, 34 | **56; 56; 55** | 47; 48; 47 |
| An idempotency key on every write | `e889645` | 15,104; 16,970; 14,562 | 24, 31 | **436; 54; 78** | **115**; 48; 78 |
| | New | 18,092; 17,975; 19,200 | 25, 50 | **58; 58; 56** | 70; 72; 67 |
| HTTP | `e889645` | 15,113; 16,516; 16,493 | 23, 25 | **3,998; 1,729; 885** | 49; 60; 41 |
| | New | 17,124; 16,428; 16,865 | 27, 37 | **3,457; 4,588; 5,014** | 52; 82; 78 |
| 20,000 a second a core, with a data center killed for 10 s | `e889645` | 26,436; 27,734; 27,364 | 37, 40 | **586; 264; 254** | **305; 161; 193** |
| | New | 30,935; 30,651; 33,125 | 39, 45 | **1,950; 169; 176** | **224; 131; 135** |

An idempotency key on every write costs **36%** of the throughput, and the target is under 20%. The HTTP runs were probably short of connections for reads, since
their writes stayed prompt, so their read p99 says little about the nodes.

# A hot object

    bench/scenario hot-object

One run of commit b87e14f: nine nodes, regional links, on a shared machine at a load of 76.

| | Measured | Target | |
|---|---|---|---|
| Most siblings that 32 read-then-write clients saw | 32 | 32 | met |
| Server CPU for a blind put in each tenth of them, µs | 163, 166, 180, 198, 185, 177, 178, 173, 148, 168 | last ≤ 2 × first | met |
| Blind puts read back, in pages | 100,000 | 100,000 | met |

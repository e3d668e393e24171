# Repair: one in a thousand of 1000000 carts differs

    bench/scenario repair --idle 30 --save journal/results/repair

| | Measured | Target | |
|---|---|---|---|
| An idle node sends | 1302 bytes/s, 0 of them for repair | | |
| It uses, scraped each second | 0.37% of a core and 225 MB | | |
| Mended in | 4 s | | |
| Repair's bytes, hashes included, over the stored size of the 1000 carts | 0.43 MB / 0.15 MB = 2.81 | 3 | met |

![The run over time](repair.svg)

# A closed client's `EXPIRE` can take a later add

*2027-01-09. Status: open.*

**Found by** independent testing by a model, in the last check of the promises.

**How it showed.** A client sent `HINCRBY` and `EXPIRE` in a transaction, and closed while that was under way. 20 ms later the shopper sent `DEL` and added ten mugs through the same node. The transaction landed after both, and its deadline took the mugs.
That was so in 15 carts of 200, with one node in each data center and links of 60 ms. With two nodes in each, or if the client awaited its answer, it was so in none of 100. 0.2.0 lost 6 of 100.

**Cause.** Not traced.

**Fix.** None was tried.

**Cost.** None.

**Test.** None. Two tries on three real nodes, with only one node's links slowed, did not show it. With every link at 60 ms it shows if the close comes 8 to 16 ms after the transaction.

---
topic: Wrong answers
summary: "in `cart get`, `HSCAN` and `EXPIRETIME`."
---

# Four wrong answers about odd names and very large numbers

*2027-01-06. Status: fixed. Found by a separate check of the clients.*

| How it showed | Cause | Fix |
|---|---|---|
| `cartwheel cart get` failed on an item named `$serde_json::private::RawValue` | The answer went through the JSON library's general value, to which that name means something | It is read straight into a cart, and `--json` prints the node's own text |
| `cartwheel cart get` rounded a number of 30 digits in a line's details | That value holds it as a float | The same. Details stay text |
| `HSCAN … MATCH **` matched the empty field | In Redis only `*` and the empty pattern match it | So they do here |
| `EXPIRETIME` was one second short for the last 308 ms that a deadline can have | Half a second was added for rounding, and the sum was capped | It rounds by the remainder |

The HTTP API, `export`, `import` and `replicas` handled such an item already, and `export` kept the number. *Details* with an object that begins with that name are refused with a 400, by the library, and nothing is stored.

## Tests

`a_cart_is_shown_exactly_whatever_its_names_and_numbers` and `an_empty_field_and_the_largest_deadlines_get_the_same_replies`.
`an_item_whose_name_means_something_to_the_json_library_is_exported_and_imported` passed before too.

## Cost

`cart get --json` is no longer indented.

# A struct is a JSONB with fields

Status: current

2027-01-10

## The problem
A Parquet struct became a `JSONB`, and `(detail).kg` was refused. Analysts had to write `(detail ->> 'kg')::numeric`, and to know each type that the file already states.
That a struct is a `JSONB` is released, so clients and queries must go on seeing one.

## Options
| option | verdict |
|---|---|
| `(j).f` means `j -> 'f'`, as in SQL:2023 | `(detail).city = 'Leeds'` is then invalid JSON, and `sum((detail).kg)` does not exist. |
| It means `j ->> 'f'` | Weights sort as texts, in silence. |
| A composite type, with a column for each leaf | Right for speed, since one field could be read and pruned alone. It changes the released type, and every client. Not built. |
| **A `JSONB` whose type lists its fields, and equals any other** | Chosen. The binder casts the member, and nothing beneath it knows. The list follows the column through views, subqueries and `CREATE TABLE AS`. |

## What equality costs
Three places must tell two structs apart, and ask `isDeclaredAs`: `CASE`, `UNION` and their kin, which forget the fields if they differ, since one's scale would round the other's values;
`ALTER COLUMN ... TYPE`, which a view then blocks; and the checks that it runs again. `format_type` gets only an OID and a modifier, so the modifier is a hash of the fields, and a dump keeps them.

Reading one field still reads the whole struct, and puts it together as JSON. That was not timed.

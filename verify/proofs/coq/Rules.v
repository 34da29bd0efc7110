(** The rule table. RuleTable.java holds the same cells, and the build checks that they agree. *)

Inductive step :=
  | SCAN | FILTER | PROJECT | UNION | DISTINCT | AGGREGATE | HAVING
  | INNER_JOIN | SEMI_JOIN | ANTI_JOIN | LEFT_JOIN | FULL_JOIN
  | INTERSECT | EXCEPT | SORT | WINDOW | LIMIT | RECURSION.

Inductive timing := AT_ONCE | AFTER_RIGHT | MATCHES_FIRST | BY_FRONTIER | AT_END.

(** What must be shown before a step may use a timing. *)
Inductive premise := ALWAYS | IF_THRESHOLD | IF_REASONS | NEVER.

Definition rule (s : step) (t : timing) : premise :=
  match t, s with
  | AT_END, _ => ALWAYS
  | AT_ONCE, (SCAN | FILTER | PROJECT | UNION | DISTINCT | INNER_JOIN | SEMI_JOIN | INTERSECT | LIMIT | RECURSION) => ALWAYS
  | AT_ONCE, HAVING => IF_THRESHOLD
  | AFTER_RIGHT, (UNION | INNER_JOIN | SEMI_JOIN | ANTI_JOIN | LEFT_JOIN | INTERSECT | EXCEPT) => ALWAYS
  | MATCHES_FIRST, (LEFT_JOIN | FULL_JOIN) => ALWAYS
  | BY_FRONTIER, (ANTI_JOIN | LEFT_JOIN | FULL_JOIN | EXCEPT | SORT | WINDOW | DISTINCT | AGGREGATE | HAVING) => IF_REASONS
  | _, _ => NEVER
  end.

Inductive motion := FIXED | RISING | FALLING | UNKNOWN.

Definition negate (m : motion) : motion :=
  match m with RISING => FALLING | FALLING => RISING | _ => m end.

Definition add (first second : motion) : motion :=
  match first, second with
  | FIXED, m | m, FIXED => m
  | RISING, RISING => RISING
  | FALLING, FALLING => FALLING
  | _, _ => UNKNOWN
  end.

Inductive relation := ABOVE | BELOW | SAME.

(** Whether a comparison of two moving values, once it has this truth value, keeps it. *)
Definition keeps (r : relation) (truth : bool) (first second : motion) : bool :=
  match add first (negate second), r, truth with
  | FIXED, _, _
  | RISING, ABOVE, true | RISING, BELOW, false
  | FALLING, BELOW, true | FALLING, ABOVE, false => true
  | _, _, _ => false
  end.

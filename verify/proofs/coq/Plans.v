(** Plans: their answer on one node, what they have released at some moment, and when they are well typed. *)
From Tideline Require Export Ledger Operators Groups Recursion.

(** A seal says, for each key, which pieces its group waits for; in a join, it says so for each left row. Bounds say, from the pieces heard, whether a
    group's keys and values so far, or a row to be sorted, are settled. *)
Inductive release :=
  | AtOnce | AfterRight | MatchesFirst | AtEnd
  | BySeal (awaits : row -> list nat)
  | ByBounds (settled : (nat -> bool) -> row -> bool).

Definition timing_of (when : release) : timing :=
  match when with
  | AtOnce => AT_ONCE | AfterRight => AFTER_RIGHT | MatchesFirst => MATCHES_FIRST | AtEnd => AT_END
  | BySeal _ => BY_SEAL | ByBounds _ => BY_BOUNDS
  end.

Definition among (some more : nat -> bool) : Prop := forall piece, some piece = true -> more piece = true.
Definition between (some more : nat -> bool) (piece : nat) : bool := more piece && negb (some piece).

Definition offered (when : release) (op : binary) (left_whole right_whole : bool) : bag -> bag -> bag :=
  match when with MatchesFirst => matches_first op left_whole right_whole | _ => apply_binary op end.

Lemma offered_at_last when op l r : offered when op true true l r = apply_binary op l r.
Proof. now destruct when, op. Qed.

Inductive plan :=
  | Scan (when : release) (pieces : list nat)
  | Unary (when : release) (op : unary) (input : plan)
  | Binary (when : release) (op : binary) (l r : plan)
  | Group (when : release) (g : grouping) (input : plan)
  | Recursive (when : release) (derive : row -> row -> bag) (unique : bool) (depth : nat) (seed edges : plan).

Section Meaning.
  Variable content : nat -> bag.

  (** Single-node evaluation. It ignores every [when]. *)
  Fixpoint answer (p : plan) : bag :=
    match p with
    | Scan _ pieces => flat_map content pieces
    | Unary _ op input => apply_unary op (answer input)
    | Binary _ op l r => apply_binary op (answer l) (answer r)
    | Group _ g input => groups g (fun _ => true) (answer input)
    | Recursive _ derive unique depth seed edges =>
        found derive unique (fun _ => true) (answer seed) (answer edges) depth
    end.

  Section Running.
    Variable now : moment content.

    (** What a step has got to: the rows it has released, and whether it has said that they are all. *)
    Record progress := { released : bag; finished : bool }.

    Definition gate (when : release) (right_finished all_finished : bool) (rows : bag) : progress := {|
      released :=
        if all_finished || match when with AtOnce | MatchesFirst => true | AfterRight => right_finished | _ => false end
        then rows else [];
      finished := all_finished;
    |}.

    Definition ready (when : release) (g : grouping) (input : progress) (k : row) : bool :=
      finished input
      || match when with
         | AtOnce => true
         | BySeal awaits => forallb (heard now) (awaits k)
         | ByBounds settled => settled (heard now) (group_row g k (members g k (released input)))
         | _ => false
         end.

    (** Each step sees only what its inputs have released. *)
    Fixpoint run (p : plan) : progress :=
      match p with
      | Scan when pieces => gate when false (forallb (heard now) pieces) (scanned now pieces)
      | Unary (ByBounds settled) op input =>
          {| released :=
               apply_unary op (filter (fun r => finished (run input) || settled (heard now) r) (released (run input)));
             finished := finished (run input) |}
      | Unary when op input => gate when false (finished (run input)) (apply_unary op (released (run input)))
      | Binary (BySeal awaits) op l r =>
          {| released :=
               apply_binary op (filter (fun x => finished (run r) || forallb (heard now) (awaits x)) (released (run l)))
                 (released (run r));
             finished := finished (run l) && finished (run r) |}
      | Binary when op l r =>
          gate when (finished (run r)) (finished (run l) && finished (run r))
            (offered when op (finished (run l)) (finished (run r)) (released (run l)) (released (run r)))
      | Group when g input =>
          {| released := groups g (ready when g (run input)) (released (run input));
             finished := finished (run input) |}
      | Recursive when derive unique depth seed edges =>
          let rows := found derive unique (expanded now) (released (run seed)) (released (run edges)) depth in
          gate when false (finished (run seed) && finished (run edges) && forallb (expanded now) rows) rows
      end.
  End Running.

  (** [confined p region pieces]: the rows of [p] that lie in [region] depend on [pieces] alone. *)
  Inductive confined : plan -> (row -> bool) -> list nat -> Prop :=
    | confined_scan all region pieces :
        (forall piece r, In piece all -> In r (content piece) -> region r = true -> In piece pieces) ->
        confined (Scan AtOnce all) region pieces
    | confined_filter test input region pieces :
        confined input region pieces -> confined (Unary AtOnce (Filter test) input) region pieces
    | confined_project f input region pieces :
        confined input (fun r => region (f r)) pieces -> confined (Unary AtOnce (Project f) input) region pieces
    | confined_distinct input region pieces :
        confined input region pieces -> confined (Unary AtOnce Distinct input) region pieces
    | confined_group when g input region key_region pieces :
        (forall k rows r, In r (emit g k rows) -> region r = key_region k) ->
        match when with
        | AtOnce => True
        | BySeal awaits => forall k, key_region k = true -> incl (awaits k) pieces
        | _ => False
        end ->
        confined input (fun r => key_region (key g r)) pieces ->
        confined (Group when g input) region pieces
    | confined_union l r region pieces :
        confined l region pieces -> confined r region pieces -> confined (Binary AtOnce Union l r) region pieces
    (** The pieces include all that the right input needs. *)
    | confined_join when op l r region left_region pieces :
        extends_left op -> In when [AtOnce; AfterRight; MatchesFirst] ->
        (forall x y, region (x ++ y) = true -> left_region x = true) ->
        (forall now, (forall piece, In piece pieces -> heard now piece = true) -> finished (run now r) = true) ->
        confined l left_region pieces ->
        confined (Binary when op l r) region pieces
    (** If the join is sealed too, they include only what the partners of the region's left rows need. *)
    | confined_sealed_join awaits op l r region left_region right_region pieces :
        extends_left op ->
        (forall x y, region (x ++ y) = true -> left_region x = true) ->
        (forall x y, left_region x = true -> partners op x y = true -> right_region y = true) ->
        (forall x, left_region x = true -> incl (awaits x) pieces) ->
        confined l left_region pieces -> confined r right_region pieces ->
        confined (Binary (BySeal awaits) op l r) region pieces.

  (** Every partner of a left row comes from the pieces that the row waits for. *)
  Definition partners_confined (op : binary) (awaits : row -> list nat) (r : plan) : Prop :=
    forall x, exists region, (forall y, partners op x y = true -> region y = true) /\ confined r region (awaits x).

  (** Only filters and projections lead down to a scan, so that statistics of the pieces bound the rows. *)
  Fixpoint row_by_row (p : plan) : Prop :=
    match p with
    | Scan AtOnce _ => True
    | Unary AtOnce (Filter _ | Project _) input => row_by_row input
    | _ => False
    end.

  (** The rows that such a plan makes of the chosen pieces. *)
  Fixpoint stored (p : plan) (chosen : nat -> bool) : bag :=
    match p with
    | Scan _ pieces => flat_map content (filter chosen pieces)
    | Unary _ op input => apply_unary op (stored input chosen)
    | _ => []
    end.

  (** Whichever pieces come next, a settled group stays settled and keeps its output. Bounds.v shows when that is so. *)
  Definition bounded_groups (g : grouping) (settled : (nat -> bool) -> row -> bool) (input : plan) : Prop :=
    forall some more k rows, among some more -> settled some (group_row g k rows) = true ->
      let rows' := members g k (stored input (between some more)) ++ rows in
      settled more (group_row g k rows') = true /\ within (emit g k rows) (emit g k rows').

  (** No row at all, wherever it comes from, changes a settled group. *)
  Definition saturated (g : grouping) (settled : (nat -> bool) -> row -> bool) : Prop :=
    forall some more k rows added, settled some (group_row g k rows) = true ->
      settled more (group_row g k (added ++ rows)) = true /\ within (emit g k rows) (emit g k (added ++ rows)).

  (** Rows outside the region can add to what [f] makes of those inside, but take nothing away. *)
  Definition leads (f : bag -> bag) (region : row -> bool) : Prop :=
    forall inside outside,
      (forall r, In r inside -> region r = true) -> (forall r, In r outside -> region r = false) ->
      within (f inside) (f (inside ++ outside)).

  (** The settled rows only grow, come first, and are all in pieces that have been heard. *)
  Definition bounded_sort (f : bag -> bag) (settled : (nat -> bool) -> row -> bool) (input : plan) : Prop :=
    (forall some more r, among some more -> settled some r = true -> settled more r = true)
    /\ (forall some, leads f (settled some))
    /\ forall some, exists pieces, confined input (settled some) pieces /\ forall piece, In piece pieces -> some piece = true.

  (** Every step's timing is one that the table allows, and the table's premise is met. *)
  Fixpoint well_typed (p : plan) : Prop :=
    match p with
    | Scan when pieces => rule SCAN (timing_of when) = ALWAYS /\ NoDup pieces
    | Unary when op input =>
        match rule (unary_step op) (timing_of when), when with
        | ALWAYS, _ => True
        | IF_BOUNDED, ByBounds settled => bounded_sort (apply_unary op) settled input
        | _, _ => False
        end /\ well_typed input
    | Binary when op l r =>
        (rule (binary_step op) (timing_of when) = ALWAYS
         \/ exists awaits, when = BySeal awaits /\ rule (binary_step op) BY_SEAL = IF_CONFINED /\ partners_confined op awaits r)
        /\ well_typed l /\ well_typed r
    | Group when g input =>
        match rule (grouping_step g) (timing_of when), when with
        | ALWAYS, _ => True
        | IF_THRESHOLD, _ => threshold g (answer input)
        | IF_CONFINED, BySeal awaits => forall k, confined input (fun r => row_eqb (key g r) k) (awaits k)
        | IF_BOUNDED, ByBounds settled => row_by_row input /\ bounded_groups g settled input \/ saturated g settled
        | _, _ => False
        end /\ well_typed input
    | Recursive when _ _ _ seed edges =>
        rule RECURSION (timing_of when) = ALWAYS /\ well_typed seed /\ well_typed edges
    end.
End Meaning.

Arguments run {content}.
Arguments ready {content}.

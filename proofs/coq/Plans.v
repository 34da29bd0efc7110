(** Plans: their answer on one node, what they have released at some moment, and when they are well typed. *)
From Tideline Require Export Ledger Operators Groups Recursion.

(** A seal says, for each key, which pieces its group waits for. *)
Inductive release := AtOnce | AfterRight | MatchesFirst | BySeal (awaits : row -> list nat) | AtEnd.

Definition timing_of (when : release) : timing :=
  match when with
  | AtOnce => AT_ONCE | AfterRight => AFTER_RIGHT | MatchesFirst => MATCHES_FIRST | BySeal _ => BY_SEAL | AtEnd => AT_END
  end.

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

    Definition ready (when : release) (all_finished : bool) (k : row) : bool :=
      all_finished || match when with AtOnce => true | BySeal awaits => forallb (heard now) (awaits k) | _ => false end.

    (** Each step sees only what its inputs have released. *)
    Fixpoint run (p : plan) : progress :=
      match p with
      | Scan when pieces => gate when false (forallb (heard now) pieces) (scanned now pieces)
      | Unary when op input => gate when false (finished (run input)) (apply_unary op (released (run input)))
      | Binary when op l r =>
          gate when (finished (run r)) (finished (run l) && finished (run r))
            (offered when op (finished (run l)) (finished (run r)) (released (run l)) (released (run r)))
      | Group when g input =>
          {| released := groups g (ready when (finished (run input))) (released (run input));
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
        confined (Group when g input) region pieces.

  (** Every step's timing is one that the table allows, and the table's premise is met. *)
  Fixpoint well_typed (p : plan) : Prop :=
    match p with
    | Scan when pieces => rule SCAN (timing_of when) = ALWAYS /\ NoDup pieces
    | Unary when op input => rule (unary_step op) (timing_of when) = ALWAYS /\ well_typed input
    | Binary when op l r => rule (binary_step op) (timing_of when) = ALWAYS /\ well_typed l /\ well_typed r
    | Group when g input =>
        match rule (grouping_step g) (timing_of when), when with
        | ALWAYS, _ => True
        | IF_THRESHOLD, _ => threshold g (answer input)
        | IF_CONFINED, BySeal awaits => forall k, confined input (fun r => row_eqb (key g r) k) (awaits k)
        | _, _ => False
        end /\ well_typed input
    | Recursive when _ _ _ seed edges =>
        rule RECURSION (timing_of when) = ALWAYS /\ well_typed seed /\ well_typed edges
    end.
End Meaning.

Arguments run {content}.
Arguments ready {content}.

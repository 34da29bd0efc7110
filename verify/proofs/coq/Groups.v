(** Grouping: lift each row, merge by key, finalize. *)
From Tideline Require Export Thresholds.

(** All of a step's aggregates together. The three laws are what Z3 proves of each built-in merge. *)
Record aggregate := {
  state : Type;
  empty : state;
  lift : row -> state;
  merge : state -> state -> state;
  finalize : state -> row;
  associative : forall a b c, merge (merge a b) c = merge a (merge b c);
  commutative : forall a b, merge a b = merge b a;
  identity : forall a, merge empty a = a;
}.

Definition total (a : aggregate) (rows : bag) : state a :=
  fold_right (fun r => merge a (lift a r)) (empty a) rows.

Lemma total_same a rows rows' : Permutation rows rows' -> total a rows = total a rows'.
Proof.
  induction 1; simpl; try congruence.
  now rewrite <- !associative, (commutative a (lift a y)).
Qed.

(** Workers and mergers may cut a group's rows into parts and combine them in any tree. *)
Inductive merge_tree := Part (rows : bag) | Merged (one other : merge_tree).

Fixpoint tree_rows (t : merge_tree) : bag :=
  match t with Part rows => rows | Merged one other => tree_rows one ++ tree_rows other end.

Fixpoint tree_state (a : aggregate) (t : merge_tree) : state a :=
  match t with
  | Part rows => total a rows
  | Merged one other => merge a (tree_state a one) (tree_state a other)
  end.

Theorem any_merge_tree a t rows : Permutation (tree_rows t) rows -> tree_state a t = total a rows.
Proof.
  intros Same; rewrite <- (total_same a _ _ Same); clear Same.
  induction t as [|one One other Other]; simpl; [easy|]; rewrite One, Other; clear.
  induction (tree_rows one) as [|r rest IH]; simpl; [apply identity | now rewrite associative, IH].
Qed.

(** What a step gives for each key. *)
Inductive output :=
  | Values
  (** Only the key, if its group meets the condition. *)
  | KeysWhere (c : condition)
  (** Whatever window functions make of the key's rows, provided that their order does not matter. *)
  | Windows (compute : row -> bag -> bag) (orderless : forall k a b, Permutation a b -> Permutation (compute k a) (compute k b)).

Record grouping := {
  key : row -> row;
  (** Groups that exist even with no rows: the one of an aggregate without GROUP BY. *)
  given : bag;
  aggregates : aggregate;
  gives : output;
}.

Section Grouping.
  Variable g : grouping.

  Definition grouping_step : step := match gives g with Values => AGGREGATE | KeysWhere _ => HAVING | Windows _ _ => WINDOW end.
  Definition members (k : row) : bag -> bag := filter (fun r => row_eqb (key g r) k).
  Definition group_row (k : row) (rows : bag) : row := k ++ finalize _ (total (aggregates g) rows).
  Definition keys (rows : bag) : bag := distinct (given g ++ map (key g) rows).

  Definition emit (k : row) (rows : bag) : bag :=
    match gives g with
    | Values => [group_row k rows]
    | KeysWhere c => match decide c (group_row k rows) with Some true => [k] | _ => [] end
    | Windows compute _ => compute k rows
    end.

  Lemma emit_same k rows rows' : Permutation rows rows' -> Permutation (emit k rows) (emit k rows').
  Proof. intros Same; unfold emit, group_row; rewrite (total_same _ _ _ Same); destruct (gives g); auto. Qed.

  (** The output for those groups that are ready to leave. *)
  Definition groups (ready : row -> bool) (rows : bag) : bag :=
    flat_map (fun k => emit k (members k rows)) (filter ready (keys rows)).

  Lemma groups_grow ready ready' rows rows' :
    (forall k, ready k = true ->
       ready' k = true
       /\ within (members k rows) (members k rows')
       /\ within (emit k (members k rows)) (emit k (members k rows'))) ->
    within (groups ready rows) (groups ready' rows').
  Proof.
    intros Each; apply within_flat_map; [|intros k [_ Ready]%filter_In; now apply Each].
    apply within_sets; [apply NoDup_filter, NoDup_nodup|].
    intros k; unfold keys, distinct; rewrite !filter_In, !nodup_In, !in_app_iff, !in_map_iff.
    intros [Seen Ready]; destruct (Each k Ready) as (Ready' & Members%within_incl & _); split; [|easy].
    destruct Seen as [|(r & Key & R)]; [now left | right; exists r; split; [easy|]].
    eapply filter_In, Members, filter_In; now rewrite row_eqb_eq.
  Qed.

  (** A group that has all its rows is final. *)
  Lemma groups_settled ready ready' rows rows' :
    (forall k, ready k = true -> ready' k = true /\ Permutation (members k rows) (members k rows')) ->
    within (groups ready rows) (groups ready' rows').
  Proof.
    intros Each; apply groups_grow; intros k [Ready Same]%Each; repeat split; auto using emit_same with bags.
  Qed.

  (** Adding any one row of [input] moves each column as claimed. Only those rows count, which is how a
      snapshot's statistics can make a SUM rise. Z3 proves this step for each built-in aggregate. *)
  Definition moves_as_claimed (claimed : nat -> motion) (input : bag) : Prop :=
    forall k r rows, incl (r :: rows) input -> row_moves claimed (group_row k rows) (group_row k (r :: rows)).

  Definition threshold (input : bag) : Prop :=
    exists c claimed, gives g = KeysWhere c /\ moves_as_claimed claimed input /\ stays claimed true c = true.

  Lemma threshold_grows input k rows rows' :
    threshold input -> within rows rows' -> incl rows' input -> within (emit k rows) (emit k rows').
  Proof.
    intros (c & claimed & Having & Step & Stays) [more More] Input; unfold emit; rewrite Having.
    destruct (decide c (group_row k rows)) as [[]|] eqn:Before; try apply within_nil.
    enough (Moves : row_moves claimed (group_row k rows) (group_row k rows'))
      by (rewrite (threshold_stays _ _ _ _ Moves _ Stays Before); apply within_refl).
    rewrite Permutation_app_comm in More; unfold group_row at 2; rewrite <- (total_same _ _ _ More).
    assert (All : incl (more ++ rows) input) by (intros r R; apply Input; now rewrite <- More).
    clear More; induction more as [|r more IH]; intros position; [apply moves_refl|].
    eapply moves_trans; [apply IH; intros x X; apply All; now right | now apply Step].
  Qed.
End Grouping.

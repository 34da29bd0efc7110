(** Grouping: lift each row, merge by key, finalize. *)
From Tideline Require Export Thresholds Frontiers.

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
  | Keys
  | Values
  (** Only the key, if its group meets the condition. *)
  | KeysWhere (c : condition).

Record grouping := {
  key : row -> row;
  (** Groups that exist even with no rows: the one of an aggregate without GROUP BY. *)
  given : bag;
  aggregates : aggregate;
  gives : output;
}.

Section Grouping.
  Variable g : grouping.

  Definition grouping_step : step := match gives g with Keys => DISTINCT | Values => AGGREGATE | KeysWhere _ => HAVING end.
  Definition members (k : row) : bag -> bag := filter (fun r => row_eqb (key g r) k).
  Definition group_row (k : row) (rows : bag) : row := k ++ finalize _ (total (aggregates g) rows).
  Definition keys (rows : bag) : bag := distinct (given g ++ map (key g) rows).

  Definition emit (k : row) (rows : bag) : bag :=
    match gives g with
    | Keys => [k]
    | Values => [group_row k rows]
    | KeysWhere c => match decide c (group_row k rows) with Some true => [k] | _ => [] end
    end.

  (** The output for those groups that are ready to leave. *)
  Definition groups (ready : row -> bool) (rows : bag) : bag :=
    flat_map (fun k => emit k (members k rows)) (filter ready (keys rows)).

  Definition has_left (ready : row -> bool) (rows : bag) (k : row) : bool :=
    if in_dec row_eq_dec k (keys rows) then ready k && (0 <? length (emit k (members k rows))) else false.

  (** The keys that a grouping may still give: those that it holds, and those of the rows to come, unless they have left. *)
  Definition open_keys (ready : row -> bool) (rows : bag) (f : frontier) : bag :=
    filter (fun k => negb (has_left ready rows k)) (waiting ready (keys rows) (map (key g) (coming f))).

  Lemma emit_once k rows : length (emit k rows) <= 1.
  Proof. unfold emit; destruct (gives g); [| |destruct (decide _ _) as [[]|]]; auto. Qed.

  Lemma emit_same k rows rows' : Permutation rows rows' -> emit k rows = emit k rows'.
  Proof. intros Same; unfold emit, group_row; now rewrite (total_same _ _ _ Same). Qed.

  Lemma emit_begins starts k rows y : In k starts -> In y (emit k rows) -> begins starts y.
  Proof.
    unfold emit, group_row; intros K Y; exists k.
    destruct (gives g); [| |destruct (decide _ _) as [[]|]]; try easy; destruct Y as [<-|[]]; eauto using app_nil_end.
  Qed.

  Theorem group_transfer_covers ready ready' f rows rows' :
    covers f rows rows' ->
    (forall k, ready k = true -> ready' k = true /\ within (emit k (members k rows)) (emit k (members k rows'))) ->
    adds (begins (open_keys ready rows f)) (groups ready rows) (groups ready' rows').
  Proof.
    intros Input%covers_adds Kept; set (new := map (key g) (coming f)).
    assert (NewKeys : adds (among new) (keys rows) (keys rows')).
    { apply adds_distinct, adds_app; [now apply adds_nothing | apply (adds_map _ _ _ _ _ Input), in_map]. }
    assert (Open : forall k y, has_left ready rows k = false -> In k new \/ In k (keys rows) /\ ready k = false ->
                     In y (emit k (members k rows')) -> begins (open_keys ready rows f) y).
    { intros k y Stays Waits; apply emit_begins, filter_In; now rewrite in_waiting, Stays. }
    eapply adds_flat_map; [apply adds_fresh, NoDup_filter, NoDup_nodup; apply (adds_filter _ _ _ _ _ NewKeys), Kept | |].
    - intros k [_ Ready]%filter_In; destruct (Kept k Ready) as [_ Grows], (in_dec row_eq_dec k new) as [New|Old].
      + destruct (has_left ready rows k) eqn:Left; [|apply within_adds; eauto].
        apply adds_nothing, within_length; [easy|]; unfold has_left in Left; destruct (in_dec _ _ _); [|easy].
        apply andb_prop in Left as [_ Left%Nat.ltb_lt]; generalize (emit_once k (members k rows')); lia.
      + rewrite (emit_same k (members k rows) (members k rows')); [now apply adds_nothing|].
        apply (adds_none _ _ _ _ Input); intros r R; apply not_true_iff_false; rewrite row_eqb_eq; intros <-.
        now apply Old, in_map.
    - intros k y [[_ Waits] Fresh]; apply Open; [|easy]; unfold has_left; destruct (in_dec _ _ _); [|easy].
      destruct (ready k) eqn:Ready; [destruct Fresh; now apply filter_In | easy].
  Qed.

  Lemma groups_same rows rows' : Permutation rows rows' -> Permutation (groups always rows) (groups always rows').
  Proof.
    intros Same; apply within_antisym; eapply adds_within, (group_transfer_covers _ _ []); auto using covers_same with bags;
      intros k _; rewrite (emit_same k (members k rows) (members k rows')) by (now apply same_filter); auto with bags.
  Qed.

  Definition column (position : nat) (k : row) (rows : bag) : value := nth position (group_row k rows) None.

  (** Adding any one row of [input] to its group moves a column in this way. Only those rows count, which is how a
      snapshot's statistics can make a SUM rise. Z3 proves this step for each built-in aggregate. *)
  Definition column_moves (position : nat) (m : motion) (input : bag) : Prop :=
    forall r rows, In r input -> moves m (column position (key g r) rows) (column position (key g r) (r :: rows)).

  Lemma column_keeps_moving position m input k added rows :
    column_moves position m input -> incl added input ->
    moves m (column position k rows) (column position k (members k added ++ rows)).
  Proof.
    intros Step Input; induction added as [|r added IH]; simpl; [apply moves_refl|].
    apply incl_cons_inv in Input as [R Input]; destruct (row_eqb (key g r) k) eqn:Member; [|auto].
    apply row_eqb_eq in Member as <-; eapply moves_trans; [now apply IH | now apply Step].
  Qed.

  Lemma emit_after k rows added rows' :
    Permutation (rows ++ added) rows' -> emit k (members k rows') = emit k (members k added ++ members k rows).
  Proof. intros Same; apply emit_same; unfold members; rewrite <- filter_app; apply same_filter; now rewrite Permutation_app_comm. Qed.

  Definition threshold (input : bag) : Prop :=
    exists c claimed, gives g = KeysWhere c /\ stays claimed true c = true
      /\ forall position, column_moves position (claimed position) input.

  Lemma threshold_grows input k rows rows' :
    threshold input -> within rows rows' -> incl rows' input -> within (emit k (members k rows)) (emit k (members k rows')).
  Proof.
    intros (c & claimed & Having & Stays & Step) [added Added] Input.
    rewrite (emit_after _ _ _ _ Added); unfold emit; rewrite Having.
    destruct (decide c (group_row k (members k rows))) as [[]|] eqn:Before; try apply within_nil.
    rewrite (threshold_stays claimed (group_row k (members k rows)) _ c) with (truth := true); auto with bags.
    intros position; apply (column_keeps_moving _ _ input); [easy|]; intros r R; apply Input; rewrite <- Added; auto with datatypes.
  Qed.
End Grouping.

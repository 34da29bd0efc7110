(** The premises can be met, and the rules that forbid a timing are needed. *)
From Tideline Require Export Soundness.
Local Open Scope Z_scope.

(** Rows are an amount and then a key. Piece 0 has arrived and piece 1 has not. *)
Definition amount (r : row) : Z := match r with Some x :: _ => x | _ => 0 end.
Definition two_pieces (early late : row) (piece : nat) : bag := match piece with O => [early] | _ => [late] end.
Definition early : plan := Scan AtOnce [0%nat].
Definition late : plan := Scan AtOnce [1%nat].
Definition all : plan := Scan AtOnce [0; 1]%nat.

Definition halfway (content : nat -> bag) : moment content.
Proof. refine (after content [(0%nat, content 0%nat)] _ []); now intros piece rows [[= <- <-]|[]]. Defined.

Definition sum : aggregate := {|
  state := Z; empty := 0; lift := amount; merge := Z.add; finalize := fun s => [Some s];
  associative := fun a b c => eq_sym (Z.add_assoc a b c); commutative := Z.add_comm; identity := Z.add_0_l;
|}.

Definition sums (o : output) : grouping :=
  {| key := fun r => [nth 1 r None]; given := []; aggregates := sum; gives := o |}.

Definition over_eight : output := KeysWhere (Compare ABOVE false (Column 1) (Constant (Some 8))).

Lemma all_typed content : well_typed content all.
Proof. repeat constructor; simpl; intuition discriminate. Qed.

(** HAVING SUM(amount) > 8 is a threshold in any snapshot without a negative amount. *)
Theorem signed_sum_streams content :
  (forall r, In r (answer content all) -> 0 <= amount r) -> well_typed content (Group AtOnce (sums over_eight) all).
Proof.
  intros Signed; split; [|apply all_typed].
  eexists; exists (fun _ => RISING); repeat split; intros k r rows Input position.
  specialize (Signed r (Input r (in_eq _ _))); revert position.
  induction k as [|v k IH]; intros [|position]; try apply IH; try apply moves_refl; simpl; lia.
Qed.

(** With one key in each piece, a seal is well typed, and a total leaves while a piece is unheard. *)
Theorem sealed_sum_leaves_early :
  let content := two_pieces [Some 10; Some 0] [Some 5; Some 1] in
  let p := Group (BySeal (fun k => if row_eqb k [Some 0] then [0%nat] else [1%nat])) (sums Values) all in
  well_typed content p /\ released (run (halfway content) p) = [[Some 0; Some 10]].
Proof.
  split; [split; [|apply all_typed] | easy].
  intros k; constructor; intros piece r [<-|[<-|[]]] [<-|[]] <-%row_eqb_eq; now left.
Qed.

(** Each piece has one key. A row of the first has no match there, so it leaves an anti join while the second is unheard. *)
Theorem sealed_join_leaves_early :
  let content := two_pieces [Some 0] [Some 1] in
  let awaits x := if row_eqb x [Some 0] then [0%nat] else [1%nat] in
  let p := Binary (BySeal awaits) (AntiJoin (fun x y => row_eqb y x && row_eqb y [Some 1])) all all in
  well_typed content p /\ released (run (halfway content) p) = [[Some 0]].
Proof.
  split; [split; [right; eexists; split; [reflexivity | split; [easy|]] | split; apply all_typed] | easy].
  intros x; exists (fun y => row_eqb y x); split; [now intros y [Same _]%andb_prop|].
  constructor; intros piece r [<-|[<-|[]]] [<-|[]] <-%row_eqb_eq; now left.
Qed.

(** 20 has come, and the piece to come can take 5 at most. So the key leaves, though its sum will fall. *)
Theorem wide_margin_leaves_early :
  let content := two_pieces [Some 20; Some 0] [Some (-5); Some 0] in
  let settled (heard : nat -> bool) (r : row) :=
    match r with [_; Some so_far] => 8 <? so_far - (if heard 1%nat then 0 else 5) | _ => false end in
  let p := Group (ByBounds settled) (sums over_eight) all in
  well_typed content p /\ released (run (halfway content) p) = [[Some 0]].
Proof.
  split; [split; [left; split; [easy|] | apply all_typed] | easy].
  intros some more [|v [|w k]] rows Among; [easy | | now destruct w, k].
  specialize (Among 1%nat); unfold emit, group_row, between, members; simpl stored; cbn -[total row_eqb Z.sub].
  set (so_far := total sum rows); intros Settled%Z.ltb_lt; set (later := total sum (_ ++ rows)).
  assert (Margin : 8 < later - (if more 1%nat then 0 else 5)).
  { unfold later; destruct (some 1%nat); [rewrite Among by easy | destruct (more 1%nat)];
      destruct (more 0%nat && _); cbn -[total row_eqb Z.sub]; try destruct (row_eqb _ _);
      cbn -[Z.add Z.sub]; change (fold_right _ 0 rows) with so_far; lia. }
  rewrite !(proj2 (Z.ltb_lt _ _)) by (destruct (some 1%nat), (more 1%nat); lia); auto with bags.
Qed.

Definition releases_a_false_row (content : nat -> bag) (p : plan) : Prop :=
  exists r, In r (released (run (halfway content) p)) /\ ~ In r (answer content p).

Ltac false_row := eexists; split; vm_compute; [now left | intuition discriminate].

Definition twins := two_pieces [Some 1] [Some 1].
Definition refund := two_pieces [Some 10; Some 0] [Some (-5); Some 0].

Definition only_if_alone : unary.
Proof.
  refine (Sort (fun rows => if (length rows =? 1)%nat then rows else []) _).
  intros a b Same; rewrite (Permutation_length Same); now destruct (_ =? _)%nat.
Defined.

(** Each step that the table holds back would, if let go sooner, release a row that is not in its answer. *)
Theorem waits_are_needed :
  releases_a_false_row twins (Binary AtOnce (AntiJoin row_eqb) early late)
  /\ releases_a_false_row twins (Binary AtOnce (LeftJoin row_eqb [None]) early late)
  /\ releases_a_false_row twins (Binary AtOnce (FullJoin row_eqb [None] [None]) early late)
  /\ releases_a_false_row twins (Binary AfterRight (FullJoin row_eqb [None] [None]) late early)
  /\ releases_a_false_row twins (Binary (BySeal (fun _ => [0%nat])) (AntiJoin row_eqb) early late)
  /\ releases_a_false_row twins (Binary AtOnce Except early late)
  /\ releases_a_false_row twins (Unary AtOnce only_if_alone all)
  /\ releases_a_false_row refund (Group AtOnce (sums Values) all)
  /\ releases_a_false_row refund (Group AtOnce (sums over_eight) all)
  /\ releases_a_false_row refund (Group (BySeal (fun _ => [0%nat])) (sums Values) all)
  /\ releases_a_false_row refund (Group (ByBounds (fun _ _ => true)) (sums over_eight) all)
  /\ releases_a_false_row twins (Unary (ByBounds (fun _ _ => true)) only_if_alone all).
Proof. repeat split; false_row. Qed.

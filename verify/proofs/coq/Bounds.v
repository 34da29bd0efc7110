(** The release rule of a grouping: three reasons why the rows to come cannot change what a group gives. Any one will do. *)
From Tideline Require Export Groups.
Local Open Scope Z_scope.

Definition add_up (values : list Z) : Z := fold_right Z.add 0 values.
Definition number (v : value) : Z := match v with Some x => x | None => 0 end.

(** The most that a frontier's rows can take from a total of their amounts. It is unknown if a box of any number of rows can take something. *)
Definition least_amount (amount : row -> Z) (rows : bag) : Z := fold_right (fun r => Z.min (amount r)) 0 rows.

Definition box_harm (amount : row -> Z) (b : box) : value :=
  let least := least_amount amount (inside b) in
  if least =? 0 then Some 0 else option_map (fun most => Z.of_nat most * least) (at_most b (fun r => amount r <? 0)).

Definition harm (amount : row -> Z) : frontier -> value := fold_right (fun b => strict Z.add (box_harm amount b)) (Some 0).

Lemma add_up_app a b : add_up (a ++ b) = add_up a + add_up b.
Proof. induction a; simpl; lia. Qed.

Lemma box_harm_is_bounded amount b rows most : holds b rows -> box_harm amount b = Some most -> most <= add_up (map amount rows).
Proof.
  intros [Inside Few]; unfold box_harm; set (least := least_amount amount (inside b)).
  assert (least <= 0 /\ forall r, In r (inside b) -> least <= amount r) as [Negative Least].
  { clear; subst least; induction (inside b) as [|x rest [? IH]]; simpl; [easy | split; [|intros r [<-|R%IH]]; lia]. }
  assert (Each : Z.of_nat (length (filter (fun r => amount r <? 0) rows)) * least <= add_up (map amount rows)).
  { clear Few; induction rows as [|r rows IH]; [easy|]; apply incl_cons_inv in Inside as [R%Least Rest%IH].
    cbn [filter map add_up fold_right]; fold (add_up (map amount rows)); destruct (Z.ltb_spec (amount r) 0); cbn [length]; lia. }
  destruct (Z.eqb_spec least 0); [intros [= <-]; lia|].
  destruct (at_most b _) as [limit|] eqn:Limit; [intros [= <-]; apply Few in Limit; nia | easy].
Qed.

Theorem harm_is_bounded amount f parts :
  Forall2 holds f parts -> forall most, harm amount f = Some most -> most <= add_up (map amount (concat parts)).
Proof.
  induction 1 as [|b part f parts Fit _ IH]; simpl; intros most; [now intros [= <-]|].
  destruct (box_harm amount b) as [first|] eqn:First, (harm amount f) as [rest|]; try easy; intros [= <-].
  generalize (box_harm_is_bounded _ _ _ _ Fit First) (IH _ eq_refl); rewrite map_app, add_up_app; lia.
Qed.

(** A SUM of an input column, and whether to try the least that it can become, or the greatest. *)
Record margin := { summed : nat; least : bool }.

Record reasons := {
  (** Whether a group, with these keys and values, is beyond the reach of this row. *)
  unbeaten : row -> row -> bool;
  (** A condition that implies the one in HAVING. *)
  sufficient : option condition;
  (** For each column of a group. *)
  margins : nat -> option margin;
}.

Definition signed (m : margin) (x : Z) : Z := if least m then x else - x.

Section Reasons.
  Variables (g : grouping) (why : reasons).

  Definition amount (m : margin) (k r : row) : Z :=
    if row_eqb (key g r) k then signed m (number (nth (summed m) r None)) else 0.

  (** A group's row, if every row to come does its worst to the sums. *)
  Definition at_worst (f : frontier) (k so_far : row) : row :=
    map (fun position =>
           match margins why position with
           | None => nth position so_far None
           | Some m => strict Z.add (nth position so_far None) (option_map (signed m) (harm (amount m k) f))
           end)
        (seq 0 (length so_far)).

  (** No row to come has the key; or none that has can beat the group's values; or its threshold holds even at worst. *)
  Definition settles (f : frontier) (k so_far : row) : bool :=
    none_to_come f (fun r => row_eqb (key g r) k && negb (unbeaten why so_far r))
    || match sufficient why with
       | Some c => match decide c (at_worst f k so_far) with Some true => true | _ => false end
       | None => false
       end.

  Definition column_sums (position : nat) (m : margin) : Prop :=
    forall r rows x, column g position (key g r) rows = Some x ->
      column g position (key g r) (r :: rows) = Some (x + number (nth (summed m) r None)).

  (** What must be checked before the plan runs. *)
  Definition justified (input : bag) : Prop :=
    let a := aggregates g in
    (forall r rows, unbeaten why (group_row g (key g r) rows) r = true -> total a (r :: rows) = total a rows)
    /\ forall c, sufficient why = Some c -> exists having claimed,
         gives g = KeysWhere having
         /\ (forall r, decide c r = Some true -> decide having r = Some true)
         /\ stays claimed true c = true
         /\ forall position,
              match margins why position with
              | None => column_moves g position (claimed position) input
              | Some m => claimed position = (if least m then RISING else FALLING) /\ column_sums position m
              end.

  Lemma at_worst_column f k so_far position :
    nth position (at_worst f k so_far) None =
    match margins why position with
    | None => nth position so_far None
    | Some m => strict Z.add (nth position so_far None) (option_map (signed m) (harm (amount m k) f))
    end.
  Proof.
    unfold at_worst; destruct (le_lt_dec (length so_far) position).
    - rewrite !nth_overflow by (now rewrite ?map_length, ?seq_length); now destruct (margins why position).
    - apply nth_error_nth; erewrite map_nth_error; [easy|].
      now rewrite (nth_error_nth' _ 0%nat), seq_nth by now rewrite ?seq_length.
  Qed.

  Lemma sum_after position m k rows x added :
    column_sums position m -> column g position k rows = Some x ->
    column g position k (members g k added ++ rows) = Some (x + signed m (add_up (map (amount m k) added))).
  Proof.
    intros Sums Before; induction added as [|r added IH]; simpl; [rewrite Before; unfold signed; destruct (least m); f_equal; lia|].
    unfold amount at 1; destruct (row_eqb (key g r) k) eqn:Member; [|easy].
    apply row_eqb_eq in Member as <-; simpl; rewrite (Sums _ _ _ IH); unfold signed; destruct (least m); f_equal; lia.
  Qed.

  Theorem settled_groups_are_final input f k rows rows' :
    justified input -> settles f k (group_row g k (members g k rows)) = true -> covers f rows rows' -> incl rows' input ->
    emit g k (members g k rows') = emit g k (members g k rows).
  Proof.
    intros [Unbeaten Threshold] [Closed|Passes]%orb_true_iff.
    - intros (added & Added & Coming)%covers_adds _; rewrite (emit_after _ _ _ _ _ Added); clear Added.
      enough (Same : total (aggregates g) (members g k added ++ members g k rows) = total _ (members g k rows))
        by (unfold emit, group_row; now rewrite Same).
      unfold none_to_come in Closed; rewrite forallb_forall in Closed.
      induction added as [|r added IH]; [easy|]; specialize (Closed r (Coming r (in_eq _ _))); simpl.
      destruct (row_eqb (key g r) k) eqn:Member; simpl; rewrite IH by auto with datatypes; [|easy].
      apply row_eqb_eq in Member as <-; apply Unbeaten; now destruct (unbeaten _ _ _).
    - destruct (sufficient why) as [c|]; [destruct (decide c _) as [[]|] eqn:Worst|]; try easy.
      destruct (Threshold c eq_refl) as (having & claimed & Having & Implies & Stays & Columns).
      assert (Always : forall later, covers f rows later -> incl later input -> emit g k (members g k later) = [k]).
      { intros later (parts & Fit & Added) Input; rewrite (emit_after _ _ _ _ _ Added); unfold emit; rewrite Having, Implies; [easy|].
        refine (threshold_stays claimed _ _ _ _ _ Stays Worst); intros position.
        specialize (Columns position); rewrite at_worst_column; destruct (margins why position) as [m|].
        - destruct Columns as [-> Sums]; destruct (nth position (group_row g k (members g k rows)) None) as [x|] eqn:Before,
            (harm _ f) as [most|] eqn:Harm; try now destruct (least m).
          apply (harm_is_bounded _ _ _ Fit) in Harm; apply (sum_after _ _ _ _ _ (concat parts) Sums) in Before.
          unfold column in Before; rewrite Before; simpl; unfold signed at 1 2; destruct (least m); simpl; lia.
        - apply (column_keeps_moving _ _ _ input); [easy|]; intros r R; apply Input; rewrite <- Added; auto with datatypes. }
      intros Covers Input; rewrite !Always; auto using covers_same.
      eapply incl_tran; eauto using within_incl, covers_within.
  Qed.
End Reasons.

(** The bounds that people are shown while an aggregate waits. They follow ValuesToCome.java, on integers. *)
From Tideline Require Export Bounds.
Local Open Scope Z_scope.

(** What is known of some values that are still to come. *)
Record box := { least : Z; most : Z; low : Z; high : Z }.

Definition fits (b : box) (values : list Z) :=
  least b <= Z.of_nat (length values) <= most b /\ forall x, In x values -> low b <= x <= high b.

Definition least_total b := low b * if 0 <=? low b then least b else most b.
Definition greatest_total b := high b * if high b <=? 0 then least b else most b.

Lemma total_by_count lo hi values :
  (forall x, In x values -> lo <= x <= hi) ->
  lo * Z.of_nat (length values) <= add_up values <= hi * Z.of_nat (length values).
Proof.
  induction values as [|x values IH]; intros Within; [simpl; lia|]; cbn [length add_up fold_right]; fold (add_up values).
  specialize (IH (fun y Y => Within y (or_intror Y))); specialize (Within x (in_eq _ _)); lia.
Qed.

Lemma box_total b values : fits b values -> least_total b <= add_up values <= greatest_total b.
Proof.
  intros [Count Within%total_by_count]; unfold least_total, greatest_total.
  destruct (Z.leb_spec 0 (low b)), (Z.leb_spec (high b) 0); nia.
Qed.

(** A sum ends between what it has and the least and the greatest totals of the boxes. A count is a sum of ones. *)
Theorem sum_is_within so_far boxes to_come :
  Forall2 fits boxes to_come ->
  so_far + add_up (map least_total boxes) <= so_far + add_up (map add_up to_come)
    <= so_far + add_up (map greatest_total boxes).
Proof.
  induction 1 as [|b values boxes to_come Fits%box_total _ IH]; [simpl; lia|].
  cbn [map add_up fold_right]; unfold add_up in *; lia.
Qed.

(** Merging a box's values never widens those bounds. *)
Theorem merging_narrows so_far b values rest_low rest_high :
  fits b values ->
  so_far + least_total b + rest_low <= so_far + add_up values + rest_low /\
  so_far + add_up values + rest_high <= so_far + greatest_total b + rest_high.
Proof. intros Fits%box_total; lia. Qed.

(** A maximum ends no higher than its box, and a box that is sure to have a value lifts it. A minimum is the mirror image. *)
Theorem maximum_is_within so_far b values :
  fits b values ->
  (if 0 <? least b then Z.max so_far (low b) else so_far) <= fold_right Z.max so_far values <= Z.max so_far (high b).
Proof.
  intros [Count Within].
  assert (so_far <= fold_right Z.max so_far values <= Z.max so_far (high b)).
  { clear Count; induction values as [|x values IH]; simpl; [lia|].
    specialize (IH (fun y Y => Within y (or_intror Y))); specialize (Within x (in_eq _ _)); lia. }
  destruct (Z.ltb_spec 0 (least b)); [|easy].
  destruct values as [|x values]; simpl in *; [|specialize (Within x (or_introl eq_refl))]; lia.
Qed.

(** An average of [n] values rises furthest if as many come as can, all at the top of their box. Both sides are multiplied out. *)
Theorem average_is_within total n b values :
  fits b values -> 0 <= n -> total <= high b * n ->
  (total + add_up values) * (n + most b) <= (total + high b * most b) * (n + Z.of_nat (length values)).
Proof.
  intros [Count Within%total_by_count] Positive Below; set (m := Z.of_nat (length values)) in *.
  assert (0 <= m) by (unfold m; lia); transitivity ((total + high b * m) * (n + most b)); nia.
Qed.

(** A row's place is one more than the rows that precede it: no fewer than surely do, and no more than may. *)
Theorem place_is_within (surely does may : row -> bool) rows :
  (forall r, surely r = true -> does r = true) -> (forall r, does r = true -> may r = true) ->
  (length (filter surely rows) <= length (filter does rows) <= length (filter may rows))%nat.
Proof.
  intros Sure May; induction rows as [|r rows IH]; [easy|]; specialize (Sure r); specialize (May r); simpl.
  destruct (surely r), (does r), (may r); simpl; try lia; intuition discriminate.
Qed.

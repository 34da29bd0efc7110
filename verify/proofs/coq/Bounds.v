(** Releasing by bounds on the rows still to come: what the theorem for whole plans needs, and three ways to have it. *)
From Coq Require Import Sorting.Sorted.
From Tideline Require Export Seals.

Section Stored.
  Variable content : nat -> bag.

  Lemma released_is_stored (now : moment content) p :
    row_by_row p -> well_typed content p -> Permutation (released (run now p)) (stored content p (heard now)).
  Proof.
    induction p as [when pieces|when op input IH| | |]; try easy; destruct when; try easy;
      intros Plain [_ Typed]; simpl; rewrite orb_true_r.
    - now apply scanned_once.
    - apply unary_same, IH; now destruct op.
  Qed.

  Lemma stored_splits p some more :
    row_by_row p -> among some more ->
    Permutation (stored content p more) (stored content p (between some more) ++ stored content p some).
  Proof.
    intros Plain Among; induction p as [when pieces|when op input IH| | |]; try easy; simpl.
    - clear Plain; induction pieces as [|piece pieces IH]; [easy|]; unfold between at 1; simpl.
      destruct (some piece) eqn:Heard; [rewrite (Among _ Heard)|destruct (more piece)]; simpl; rewrite IH;
        [apply Permutation_app_swap_app | now rewrite app_assoc | easy].
    - destruct when, op; try easy; simpl; [rewrite <- filter_app | rewrite <- map_app];
        auto using same_filter, Permutation_map.
  Qed.

  Lemma stored_grows p some more : row_by_row p -> among some more -> incl (stored content p some) (stored content p more).
  Proof. intros Plain Among r R; rewrite (stored_splits p some more Plain Among); auto with datatypes. Qed.
End Stored.

Section Groups.
  Variables (content : nat -> bag) (g : grouping) (input : plan).
  Hypothesis plain : row_by_row input.

  (** Extremes: a group is settled once no unheard row could change its state. *)
  Theorem extremes_are_bounded (settled : (nat -> bool) -> row -> bool) :
    let a := aggregates g in
    grouping_step g <> WINDOW ->
    (forall some more r, among some more -> settled some r = true -> settled more r = true) ->
    (forall some k rows r, settled some (group_row g k rows) = true ->
       In r (stored content input (fun piece => negb (some piece))) -> merge a (lift a r) (total a rows) = total a rows) ->
    bounded_groups content g settled input.
  Proof.
    intros a NoWindow Grows Unbeaten some more k rows Among Settled rows'.
    assert (Same : group_row g k rows' = group_row g k rows).
    { unfold rows', group_row; fold a; do 2 f_equal.
      assert (Unheard : incl (members g k (stored content input (between some more)))
                             (stored content input (fun piece => negb (some piece)))).
      { intros r [R _]%filter_In; revert r R; apply stored_grows; [easy|]; now intros piece [_ New]%andb_prop. }
      clear rows'; induction (members g k _) as [|r rest IH]; [easy|].
      simpl; rewrite IH by (intros x X; apply Unheard; now right); eauto with datatypes. }
    unfold emit, grouping_step in *; rewrite Same; split; [eauto | destruct (gives g); now try apply within_refl].
  Qed.

  (** Margins: the condition is tried on a worst case, which moves only as claimed, and from which the group itself
      is a further such move. *)
  Theorem margins_are_bounded c claimed (worst : (nat -> bool) -> row -> row) :
    gives g = KeysWhere c -> stays claimed true c = true ->
    (forall some r, row_moves claimed (worst some r) r) ->
    (forall some more k rows, among some more ->
       row_moves claimed (worst some (group_row g k rows))
         (worst more (group_row g k (members g k (stored content input (between some more)) ++ rows)))) ->
    bounded_groups content g (fun some r => match decide c (worst some r) with Some true => true | _ => false end) input.
  Proof.
    intros Having Stays Worse Moves some more k rows Among Settled; cbv zeta; unfold emit; rewrite Having.
    destruct (decide c (worst some _)) as [[]|] eqn:Before; try easy.
    pose proof (threshold_stays _ _ _ _ (Moves some more k rows Among) _ Stays Before) as After.
    rewrite After, (threshold_stays _ _ _ _ (Worse _ _) _ Stays After), (threshold_stays _ _ _ _ (Worse _ _) _ Stays Before).
    auto with bags.
  Qed.
End Groups.

(** Truths: a state that no row can change, such as a true BOOL_OR, is settled over any input. *)
Theorem truths_are_saturated g (settled : row -> bool) :
  let a := aggregates g in
  grouping_step g <> WINDOW ->
  (forall k rows r, settled (group_row g k rows) = true -> merge a (lift a r) (total a rows) = total a rows) ->
  saturated g (fun _ => settled).
Proof.
  intros a NoWindow Unbeaten _ _ k rows added Settled.
  assert (Same : total a (added ++ rows) = total a rows) by (induction added as [|r added IH]; simpl; rewrite ?IH; eauto).
  unfold emit, grouping_step, group_row in *; fold a; rewrite Same; split; [easy | destruct (gives g); now try apply within_refl].
Qed.

(** A sort of sealed groups: the leading groups are all out, if each awaits only pieces that have been heard. *)
Theorem sealed_groups_lead content f g awaits input (settled leading : (nat -> bool) -> row -> bool) all :
  (forall some more r, among some more -> settled some r = true -> settled more r = true) ->
  (forall some, leads f (settled some)) ->
  (forall some k rows r, In r (emit g k rows) -> settled some r = leading some k) ->
  (forall some k, leading some k = true -> incl (awaits k) (filter some all)) ->
  (forall some, confined content input (fun r => leading some (key g r)) (filter some all)) ->
  bounded_sort content f settled (Group (BySeal awaits) g input).
Proof.
  intros Grows Leads ByKey Awaits Confined; repeat split; auto.
  intros some; exists (filter some all); split; [|now intros piece [_ Heard]%filter_In].
  apply confined_group with (leading some); [apply ByKey | apply Awaits | apply Confined].
Qed.

Local Open Scope Z_scope.

(** No row changes an extreme that has reached the bound. BOOL_OR is a maximum whose bound is TRUE. *)
Theorem extremes_are_unbeaten (x bound so_far : Z) :
  (x <= bound <= so_far -> Z.max x so_far = so_far) /\ (so_far <= bound <= x -> Z.min x so_far = so_far).
Proof. lia. Qed.

Definition add_up (values : list Z) : Z := fold_right Z.add 0 values.

(** A piece takes from a group's sum no more than its number of rows times its least value. *)
Theorem harm_is_bounded (values : list Z) (least rows : Z) :
  Z.of_nat (length values) <= rows -> (forall x, In x values -> least <= x) -> rows * Z.min least 0 <= add_up values.
Proof.
  intros Few Bounded; transitivity (Z.of_nat (length values) * Z.min least 0); [nia | clear Few].
  induction values as [|x values IH]; [easy|]; cbn [length add_up fold_right]; fold (add_up values).
  specialize (IH (fun y Y => Bounded y (or_intror Y))); specialize (Bounded x (in_eq _ _)); lia.
Qed.

(** So a sum, together with the harm that the unheard pieces could do, only rises. *)
Theorem worst_case_rises (harm added : nat -> Z) pieces some more :
  among some more -> (forall piece, harm piece <= added piece) ->
  let to_come heard := add_up (map harm (filter (fun piece => negb (heard piece)) pieces)) in
  to_come some <= add_up (map added (filter (between some more) pieces)) + to_come more.
Proof.
  intros Among Harm; unfold between; induction pieces as [|piece pieces IH]; [easy|]; simpl in *; specialize (Harm piece).
  destruct (some piece) eqn:Heard; [rewrite (Among _ Heard) | destruct (more piece)]; simpl; lia.
Qed.

Section Sorting.
  (** Any total order of whole rows, and any way of sorting by it. *)
  Variables (before : row -> row -> Prop) (sort : bag -> bag).
  Hypothesis no_ties : forall x y, before x y -> before y x -> x = y.
  Hypothesis sorts : forall rows, StronglySorted before (sort rows) /\ Permutation (sort rows) rows.

  Lemma one_order a : StronglySorted before a -> forall b, StronglySorted before b -> Permutation a b -> a = b.
  Proof.
    induction 1 as [|x a _ IH First]; intros b Sorted Same; [now apply Permutation_nil in Same|].
    destruct Sorted as [|y b Sorted Least]; [now apply Permutation_sym, Permutation_nil in Same|].
    rewrite Forall_forall in First, Least.
    assert (x = y) as <-.
    { destruct (Permutation_in x Same (in_eq _ _)), (Permutation_in y (Permutation_sym Same) (in_eq _ _)); auto. }
    f_equal; eauto using Permutation_cons_inv.
  Qed.

  (** Rows that precede all the others can be sorted, and sent, by themselves. *)
  Theorem sorted_prefix sent rest :
    (forall x y, In x sent -> In y rest -> before x y) -> sort (sent ++ rest) = sort sent ++ sort rest.
  Proof.
    intros Leads; destruct (sorts sent) as [Sent SameSent], (sorts rest) as [Rest SameRest].
    apply one_order; [apply sorts | | now rewrite (proj2 (sorts _)), SameSent, SameRest].
    assert (Earlier : forall x y, In x (sort sent) -> In y (sort rest) -> before x y)
      by (intros x y; rewrite SameSent, SameRest; apply Leads).
    clear SameSent; induction Sent as [|x later _ IH Least]; simpl; [easy|].
    constructor; [auto with datatypes|]; apply Forall_app; split; [easy | apply Forall_forall; auto with datatypes].
  Qed.

  (** Hence the rows before a bound lead a sort, with or without a limit. *)
  Theorem top_rows_lead (limit : nat) (region : row -> bool) :
    (forall x y, region x = true -> region y = false -> before x y) -> leads (fun rows => firstn limit (sort rows)) region.
  Proof. intros Leads inside outside Inside Outside; rewrite sorted_prefix, firstn_app by auto; now eexists. Qed.
End Sorting.

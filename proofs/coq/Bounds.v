(** Releasing by bounds on the rows still to come. These are theorems about one step over a scan: [run]
    has no such release, and its bags have no order. *)
From Coq Require Import Sorting.Sorted.
From Tideline Require Export Groups.

(** A group is final once no row to come could change its state. *)
Theorem unbeaten_is_final g k rows to_come :
  let a := aggregates g in
  (forall r, In r to_come -> merge a (lift a r) (total a rows) = total a rows) ->
  emit g k (to_come ++ rows) = emit g k rows.
Proof.
  intros a Unbeaten; unfold emit, group_row; fold a.
  enough (Same : total a (to_come ++ rows) = total a rows) by now rewrite Same.
  induction to_come as [|r rest IH]; [easy|]; simpl; rewrite IH; auto with datatypes.
Qed.

(** That holds of an extreme that has reached the bound. BOOL_OR is a maximum whose bound is TRUE. *)
Theorem extremes_are_unbeaten (x bound so_far : Z) :
  ((x <= bound <= so_far -> Z.max x so_far = so_far) /\ (so_far <= bound <= x -> Z.min x so_far = so_far))%Z.
Proof. lia. Qed.

(** Rows whose first key is before a bound that no later row is before can be sorted, and sent, by themselves. *)
Theorem sorted_prefix (before : row -> row -> Prop) (first_key : row -> Z) (bound : Z) sent rest :
  (forall x y, first_key x < first_key y -> before x y)%Z ->
  (forall x, In x sent -> first_key x < bound)%Z -> (forall y, In y rest -> bound <= first_key y)%Z ->
  StronglySorted before sent -> StronglySorted before rest -> StronglySorted before (sent ++ rest).
Proof.
  intros Leads Early Late Sent Rest; induction Sent as [|x sent _ IH Least]; simpl; [easy|].
  constructor; [auto with datatypes|]; apply Forall_app; split; [easy|].
  apply Forall_forall; intros y Y%Late; apply Leads; specialize (Early x (in_eq _ _)); lia.
Qed.

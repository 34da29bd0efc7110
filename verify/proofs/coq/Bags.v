(** Bags of rows, as lists whose order does not matter. *)
From Coq Require Export List Permutation Bool Arith ZArith Lia.
Export ListNotations.

(** A value is a number or NULL. Any ordered SQL type embeds in the numbers. *)
Definition value := option Z.
Definition row := list value.
Definition bag := list row.

Definition row_eq_dec : forall a b : row, {a = b} + {a <> b}.
Proof. repeat decide equality. Defined.

Definition row_eqb (a b : row) : bool := if row_eq_dec a b then true else false.
Definition distinct (rows : bag) : bag := nodup row_eq_dec rows.
Definition copies (r : row) (rows : bag) : nat := count_occ row_eq_dec rows r.

Lemma row_eqb_eq a b : row_eqb a b = true <-> a = b.
Proof. unfold row_eqb; destruct (row_eq_dec a b); intuition congruence. Qed.

(** [within a b]: [b] is [a] and perhaps more, counting repeats. *)
Definition within {A} (a b : list A) : Prop := exists rest, Permutation (a ++ rest) b.

Section Within.
  Context {A : Type}.
  Implicit Types a b c d : list A.

  Lemma within_same a b : Permutation a b -> within a b.
  Proof. exists []; now rewrite app_nil_r. Qed.

  Lemma within_refl a : within a a.
  Proof. now apply within_same. Qed.

  Lemma within_nil a : within [] a.
  Proof. now exists a. Qed.

  Lemma within_trans a b c : within a b -> within b c -> within a c.
  Proof. intros [x X] [y Y]; exists (x ++ y); now rewrite app_assoc, X. Qed.

  Lemma within_length a b : within a b -> length b <= length a -> Permutation a b.
  Proof.
    intros [x X]; rewrite <- (Permutation_length X), app_length; destruct x; simpl; [now rewrite app_nil_r in X | lia].
  Qed.

  Lemma within_antisym a b : within a b -> within b a -> Permutation a b.
  Proof. intros Within [y Y%Permutation_length]; rewrite app_length in Y; apply within_length; [easy | lia]. Qed.

  Lemma within_app a b c d : within a b -> within c d -> within (a ++ c) (b ++ d).
  Proof.
    intros [x X] [y Y]; exists (x ++ y); rewrite <- X, <- Y, <- !app_assoc.
    apply Permutation_app_head, Permutation_app_swap_app.
  Qed.

  Lemma within_incl a b : within a b -> incl a b.
  Proof. intros [x X] r R; rewrite <- X; auto with datatypes. Qed.

  Lemma within_sets a : NoDup a -> forall b, incl a b -> within a b.
  Proof.
    induction 1 as [|r a Fresh _ IH]; intros b Included; [apply within_nil|].
    destruct (in_split r b (Included r (in_eq _ _))) as (before & after & ->).
    destruct (IH (before ++ after)) as [rest Rest].
    - intros x X; specialize (Included x (or_intror X)).
      rewrite in_app_iff in *; simpl in Included; intuition congruence.
    - exists rest; now apply Permutation_cons_app.
  Qed.

  Lemma within_repeat (r : A) m n : m <= n -> within (repeat r m) (repeat r n).
  Proof. exists (repeat r (n - m)); rewrite <- repeat_app; now replace (m + (n - m)) with n by lia. Qed.

  Lemma within_existsb test a b : within a b -> existsb test a = true -> existsb test b = true.
  Proof. rewrite !existsb_exists; intros W (r & R & T); exists r; split; [now apply (within_incl a)|easy]. Qed.
End Within.

(** Whatever treats each row on its own is monotone. *)
Lemma within_flat_map {A B} (f g : A -> list B) a b :
  within a b -> (forall r, In r a -> within (f r) (g r)) -> within (flat_map f a) (flat_map g b).
Proof.
  intros [rest Rest] Each; apply within_trans with (flat_map g a).
  - clear Rest; induction a; simpl; [apply within_nil | apply within_app; auto with datatypes].
  - exists (flat_map g rest); now rewrite <- flat_map_app, Rest.
Qed.

Lemma within_map {A B} (f : A -> B) a b : within a b -> within (map f a) (map f b).
Proof. intros [rest Rest]; exists (map f rest); now rewrite <- map_app, Rest. Qed.

Lemma filter_as_flat_map {A} (test : A -> bool) a : filter test a = flat_map (fun r => if test r then [r] else []) a.
Proof. induction a as [|r a IH]; simpl; [|destruct (test r); rewrite IH]; easy. Qed.

Lemma within_filter {A} (f g : A -> bool) a b :
  within a b -> (forall r, f r = true -> g r = true) -> within (filter f a) (filter g b).
Proof.
  intros W Weaker; rewrite !filter_as_flat_map; apply within_flat_map; [easy|].
  intros r _; destruct (f r) eqn:F; [rewrite (Weaker r F); apply within_refl | apply within_nil].
Qed.

Lemma within_distinct a b : within a b -> within (distinct a) (distinct b).
Proof.
  intros W; apply within_sets; [apply NoDup_nodup|].
  intros r; unfold distinct; rewrite !nodup_In; now apply within_incl.
Qed.

Lemma within_copies r a b : within a b -> copies r a <= copies r b.
Proof.
  intros [rest Rest]; unfold copies.
  rewrite <- (proj1 (Permutation_count_occ row_eq_dec _ _) Rest), count_occ_app; lia.
Qed.

#[export] Hint Resolve within_same within_refl within_nil within_app within_map within_distinct Permutation_sym : bags.

Lemma same_filter {A} (f : A -> bool) a b : Permutation a b -> Permutation (filter f a) (filter f b).
Proof. intros; apply within_antisym; apply within_filter; auto with bags. Qed.

Lemma filter_filter {A} (f g : A -> bool) a : filter f (filter g a) = filter (fun r => f r && g r) a.
Proof. induction a as [|r a IH]; simpl; [|destruct (g r); simpl; destruct (f r); simpl]; congruence. Qed.

Lemma filter_constant {A} (test : A -> bool) (answer : bool) a :
  (forall r, In r a -> test r = answer) -> filter test a = if answer then a else [].
Proof.
  induction a as [|r a IH]; simpl; intros Same; [|rewrite IH, (Same r) by auto]; now destruct answer.
Qed.

Lemma filter_splits {A} (test : A -> bool) a : Permutation (filter test a ++ filter (fun r => negb (test r)) a) a.
Proof. induction a as [|r a IH]; simpl; [|destruct (test r); simpl; rewrite <- ?Permutation_middle]; auto. Qed.

Definition always {A} (_ : A) : bool := true.

Lemma filter_always {A} (a : list A) : filter always a = a.
Proof. now apply (filter_constant _ true). Qed.

Lemma same_existsb {A} (test : A -> bool) a b : Permutation (filter test a) (filter test b) -> existsb test a = existsb test b.
Proof.
  intros Same; apply eq_true_iff_eq; rewrite !existsb_exists.
  split; intros [y Y%filter_In]; exists y; apply filter_In; [now rewrite <- Same | now rewrite Same].
Qed.

Lemma copies_by_filter x rows : copies x rows = length (filter (row_eqb x) rows).
Proof.
  induction rows as [|y rows IH]; simpl; [easy|]; unfold row_eqb at 1.
  destruct (row_eq_dec y x), (row_eq_dec x y); simpl; congruence.
Qed.

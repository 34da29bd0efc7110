(** A frontier says which rows an edge of the plan may still carry. *)
From Tideline Require Export Bags.

(** [adds may a b]: [b] is [a] and some more, all of which meet [may]. *)
Definition adds {A} (may : A -> Prop) (a b : list A) : Prop :=
  exists rest, Permutation (a ++ rest) b /\ forall r, In r rest -> may r.

Section Adds.
  Context {A : Type}.
  Implicit Types (a b c d : list A) (may : A -> Prop).

  Lemma adds_within may a b : adds may a b -> within a b.
  Proof. intros (rest & Rest & _); now exists rest. Qed.

  Lemma within_adds may a b : within a b -> (forall r, In r b -> may r) -> adds may a b.
  Proof. intros [rest Rest] May; exists rest; split; [easy|]; intros r R; apply May; rewrite <- Rest; auto with datatypes. Qed.

  Lemma adds_nothing may a b : Permutation a b -> adds may a b.
  Proof. exists []; now rewrite app_nil_r. Qed.

  Lemma adds_weaken may (may' : A -> Prop) a b : adds may a b -> (forall r, In r b -> may r -> may' r) -> adds may' a b.
  Proof.
    intros (rest & Rest & May) Weaker; exists rest; split; [easy|].
    intros r R; apply Weaker; [rewrite <- Rest|]; auto with datatypes.
  Qed.

  Lemma adds_in may a b r : adds may a b -> In r b -> In r a \/ may r.
  Proof. intros (rest & <- & May) [R|R]%in_app_or; auto. Qed.

  Lemma adds_app may a b c d : adds may a b -> adds may c d -> adds may (a ++ c) (b ++ d).
  Proof.
    intros (x & X & MayX) (y & Y & MayY); exists (x ++ y); split; [|intros r []%in_app_or; auto].
    rewrite <- X, <- Y, <- !app_assoc; apply Permutation_app_head, Permutation_app_swap_app.
  Qed.

  (** The idea behind every release: whatever no row to come can touch is complete. *)
  Lemma adds_none may test a b :
    adds may a b -> (forall r, may r -> test r = false) -> Permutation (filter test a) (filter test b).
  Proof.
    intros (rest & Rest%(same_filter test) & May) None.
    now rewrite filter_app, (filter_constant test false rest), app_nil_r in Rest by auto.
  Qed.
End Adds.

Lemma adds_flat_map {A B} (may : A -> Prop) (may' : B -> Prop) f g a b :
  adds may a b -> (forall x, In x a -> adds may' (f x) (g x)) -> (forall x y, may x -> In y (g x) -> may' y) ->
  adds may' (flat_map f a) (flat_map g b).
Proof.
  intros (rest & Rest & May) Old New.
  assert (adds may' (flat_map f a ++ []) (flat_map g a ++ flat_map g rest)) as (more & More & May').
  { apply adds_app; [|apply within_adds; [apply within_nil | intros y (x & X & Y)%in_flat_map; eauto]].
    clear Rest; induction a; simpl; [now apply adds_nothing | apply adds_app; auto with datatypes]. }
  exists more; now rewrite app_nil_r, <- flat_map_app, Rest in More.
Qed.

Lemma adds_map {A B} (may : A -> Prop) (may' : B -> Prop) f a b :
  adds may a b -> (forall x, may x -> may' (f x)) -> adds may' (map f a) (map f b).
Proof.
  intros (rest & Rest & May) Each; exists (map f rest); rewrite <- map_app, Rest.
  split; [easy | intros y (x & <- & X)%in_map_iff; auto].
Qed.

Lemma adds_filter {A} (may : A -> Prop) (f g : A -> bool) a b :
  adds may a b -> (forall x, f x = true -> g x = true) ->
  adds (fun x => g x = true /\ (may x \/ In x a /\ f x = false)) (filter f a) (filter g b).
Proof.
  intros Adds Weaker; rewrite !filter_as_flat_map; apply (adds_flat_map may); [easy | |].
  - intros x X; destruct (f x) eqn:F; [rewrite (Weaker x F); now apply adds_nothing|].
    apply within_adds; [apply within_nil|]; destruct (g x) eqn:G; [intros y [<-|[]]; auto | easy].
  - intros x y May; destruct (g x) eqn:G; [intros [<-|[]]; auto | easy].
Qed.

Lemma adds_fresh {A} (may : A -> Prop) a b : adds may a b -> NoDup b -> adds (fun x => may x /\ ~ In x a) a b.
Proof.
  intros (rest & Rest & May) Unique; exists rest; split; [easy|]; intros r R; split; [auto | intros Old].
  apply in_split in R as (before & after & ->); rewrite <- Rest, app_assoc in Unique.
  apply (NoDup_remove_2 _ _ _ Unique); auto with datatypes.
Qed.

Lemma adds_distinct may a b : adds may a b -> adds may (distinct a) (distinct b).
Proof.
  intros Adds; apply (adds_weaken (fun x => True /\ ~ In x (distinct a))).
  - apply adds_fresh, NoDup_nodup; apply within_adds; eauto using adds_within with bags.
  - unfold distinct; intros r; rewrite !nodup_In; intros [Old|]%(adds_in _ _ _ _ Adds); tauto.
Qed.

Lemma adds_copies may a b x : adds may a b -> ~ may x -> copies x a = copies x b.
Proof.
  intros (rest & Rest & May) Absent; unfold copies.
  rewrite <- (proj1 (Permutation_count_occ row_eq_dec _ _) Rest), count_occ_app, (proj1 (count_occ_not_In _ rest x)); auto.
Qed.

(** The engine describes a box by a range for each column, and by partitions. Here it is simply the rows that meet that
    description, of which there are finitely many since SQL's types are finite. It may also know [at_most] how many of the
    rows that come can meet a test, such as that a column is not NULL. *)
Record box := { inside : bag; at_most : (row -> bool) -> option nat }.
Definition frontier := list box.

Definition any_number (rows : bag) : box := {| inside := rows; at_most := fun _ => None |}.
Definition exactly (rows : bag) : box := {| inside := rows; at_most := fun test => Some (length (filter test rows)) |}.
Definition coming (f : frontier) : bag := flat_map inside f.
Definition among (rows : bag) (r : row) : Prop := In r rows.

Definition holds (b : box) (rows : bag) : Prop :=
  incl rows (inside b) /\ forall test most, at_most b test = Some most -> length (filter test rows) <= most.

(** The invariant of an edge: what it has carried so far, and some rows from each box, make up what it carries later. *)
Definition covers (f : frontier) (so_far later : bag) : Prop :=
  exists parts, Forall2 holds f parts /\ Permutation (so_far ++ concat parts) later.

(** Whether no row that may still come meets a test. *)
Definition none_to_come (f : frontier) (test : row -> bool) : bool := forallb (fun r => negb (test r)) (coming f).

Lemma covers_adds f a b : covers f a b -> adds (among (coming f)) a b.
Proof.
  intros (parts & Fit & Rest); exists (concat parts); split; [easy | clear Rest]; unfold among.
  induction Fit as [|x part f parts [Inside _] _ IH]; simpl; [easy|]; intros r []%in_app_or; auto with datatypes.
Qed.

Lemma covers_within f a b : covers f a b -> within a b.
Proof. eauto using adds_within, covers_adds. Qed.

Lemma adds_covers rows a b : adds (among rows) a b -> covers [any_number rows] a b.
Proof. intros (rest & Rest & May); exists [rest]; simpl; rewrite app_nil_r; now repeat constructor. Qed.

Lemma covers_same f a b : Permutation a b -> covers f a b.
Proof.
  intros Same; exists (map (fun _ => []) f); split; induction f; simpl; rewrite ?app_nil_r; auto.
  constructor; [split; [easy | simpl; lia] | easy].
Qed.

Lemma covers_app f g a b c d : covers f a b -> covers g c d -> covers (f ++ g) (a ++ c) (b ++ d).
Proof.
  intros (x & FitX & X) (y & FitY & Y); exists (x ++ y); split; [now apply Forall2_app|].
  rewrite concat_app, <- X, <- Y, <- !app_assoc; apply Permutation_app_head, Permutation_app_swap_app.
Qed.

(** A step that holds back rows adds them to its frontier. *)
Lemma covers_held f a b : covers f a b -> covers (any_number a :: f) [] b.
Proof. intros (parts & Fit & Rest); exists (a :: parts); now repeat constructor. Qed.

(** More boxes are always safe. *)
Lemma covers_wider f more a b : covers f a b -> covers (more ++ f) a b.
Proof. intros Covers; now apply (covers_app more f [] []); [apply covers_same|]. Qed.

Lemma complete f test a b : covers f a b -> none_to_come f test = true -> Permutation (filter test a) (filter test b).
Proof.
  unfold none_to_come; rewrite forallb_forall; intros Adds%covers_adds None.
  apply (adds_none _ _ _ _ Adds); intros r R; now apply negb_true_iff, None.
Qed.

(** Two boxes may be replaced by any hull of them. *)
Theorem hulls_cover one other hull f a b :
  incl (inside one ++ inside other) (inside hull) ->
  (forall test most, at_most hull test = Some most ->
     exists m n, at_most one test = Some m /\ at_most other test = Some n /\ m + n <= most) ->
  covers (one :: other :: f) a b -> covers (hull :: f) a b.
Proof.
  intros Inside Most (parts & Fit & Rest).
  inversion Fit as [|? x ? ? [InX FewX] Fit']; inversion Fit' as [|? y ? rest [InY FewY] Others]; subst.
  exists ((x ++ y) :: rest); simpl in *; rewrite <- app_assoc; split; [constructor; [split|] |]; try easy.
  - eapply incl_tran; [apply incl_app_app|]; eauto.
  - intros test most (m & n & M%FewX & N%FewY & Sum)%Most; rewrite filter_app, app_length; lia.
Qed.

(** The rows that a step has not let go: those that may still reach it, and those that it holds. *)
Definition waiting (ready : row -> bool) (got to_come : bag) : bag := to_come ++ filter (fun x => negb (ready x)) got.

Lemma in_waiting ready got to_come x : In x (waiting ready got to_come) <-> among to_come x \/ In x got /\ ready x = false.
Proof. unfold waiting; now rewrite in_app_iff, filter_In, negb_true_iff. Qed.

(** The frontier of a step that puts values, of which nothing is known yet, after each of some rows. *)
Definition beginning_with (starts conceivable : bag) : frontier :=
  [any_number (filter (fun y => existsb (fun x => row_eqb (firstn (length x) y) x) starts) conceivable)].

Definition begins (starts : bag) (y : row) : Prop := exists x rest, In x starts /\ y = x ++ rest.

Lemma begins_covers starts conceivable a b :
  adds (begins starts) a b -> incl b conceivable -> covers (beginning_with starts conceivable) a b.
Proof.
  intros Adds Conceivable; apply adds_covers, (adds_weaken _ _ _ _ Adds); intros y Y (x & rest & X & ->).
  apply filter_In; split; [auto|]; apply existsb_exists; exists x.
  now rewrite row_eqb_eq, firstn_app, firstn_all, Nat.sub_diag, app_nil_r.
Qed.

Definition turned (matches : row -> row -> bool) (y x : row) : bool := matches x y.

(** A row that is ready stays ready, and has all its partners: [r] then, and [r'] later. *)
Definition has_partners (matches : row -> row -> bool) (ready ready' : row -> bool) (r r' : bag) : Prop :=
  forall x, ready x = true -> ready' x = true /\ Permutation (filter (matches x) r) (filter (matches x) r').

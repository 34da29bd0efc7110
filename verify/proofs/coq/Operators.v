(** What the steps without aggregates mean, and in which inputs each is monotone. *)
From Tideline Require Export Bags Rules.

Inductive unary :=
  | Filter (test : row -> bool)
  | Project (f : row -> row)
  | Distinct
  (** ORDER BY, top-K, or anything else that is a function of its whole input bag. *)
  | Sort (f : bag -> bag) (orderless : forall a b, Permutation a b -> Permutation (f a) (f b)).

Definition unary_step (op : unary) : step :=
  match op with Filter _ => FILTER | Project _ => PROJECT | Distinct => DISTINCT | Sort _ _ => SORT end.

Definition apply_unary (op : unary) : bag -> bag :=
  match op with Filter test => filter test | Project f => map f | Distinct => distinct | Sort f _ => f end.

Lemma unary_grows op a b :
  rule (unary_step op) AT_ONCE = ALWAYS -> within a b -> within (apply_unary op a) (apply_unary op b).
Proof. destruct op; simpl; try discriminate; auto using within_filter with bags. Qed.

Lemma unary_same op a b : Permutation a b -> Permutation (apply_unary op a) (apply_unary op b).
Proof.
  destruct op; intros; try solve [simpl; auto]; apply within_antisym; apply unary_grows; auto with bags.
Qed.

(** [matches] is any test on a pair of rows. NOT IN is an anti join in which a NULL counts as a match. *)
Inductive binary :=
  | Union
  | InnerJoin (matches : row -> row -> bool)
  | SemiJoin (matches : row -> row -> bool)
  | AntiJoin (matches : row -> row -> bool)
  | LeftJoin (matches : row -> row -> bool) (padding : row)
  | FullJoin (matches : row -> row -> bool) (left_padding right_padding : row)
  | Intersect
  | Except.

Definition binary_step (op : binary) : step :=
  match op with
  | Union => UNION | InnerJoin _ => INNER_JOIN | SemiJoin _ => SEMI_JOIN | AntiJoin _ => ANTI_JOIN
  | LeftJoin _ _ => LEFT_JOIN | FullJoin _ _ _ => FULL_JOIN | Intersect => INTERSECT | Except => EXCEPT
  end.

Definition pairs (matches : row -> row -> bool) (l r : bag) : bag :=
  flat_map (fun x => map (app x) (filter (matches x) r)) l.

Definition unmatched (matches : row -> row -> bool) (l r : bag) : bag :=
  filter (fun x => negb (existsb (matches x) r)) l.

Definition tally (f : nat -> nat -> nat) (l r : bag) : bag :=
  flat_map (fun x => repeat x (f (copies x l) (copies x r))) (distinct l).

Definition apply_binary (op : binary) (l r : bag) : bag :=
  match op with
  | Union => l ++ r
  | InnerJoin matches => pairs matches l r
  | SemiJoin matches => filter (fun x => existsb (matches x) r) l
  | AntiJoin matches => unmatched matches l r
  | LeftJoin matches padding => pairs matches l r ++ map (fun x => x ++ padding) (unmatched matches l r)
  | FullJoin matches left_padding right_padding =>
      pairs matches l r
      ++ map (fun x => x ++ right_padding) (unmatched matches l r)
      ++ map (app left_padding) (unmatched (fun y x => matches x y) r l)
  | Intersect => tally Nat.min l r
  | Except => tally Nat.sub l r
  end.

Lemma pairs_grow matches l l' r r' : within l l' -> within r r' -> within (pairs matches l r) (pairs matches l' r').
Proof. intros; apply within_flat_map; auto using within_filter with bags. Qed.

(** Note the direction: more rows on the right leave fewer unmatched. *)
Lemma unmatched_grow matches l l' r r' :
  within l l' -> within r' r -> within (unmatched matches l r) (unmatched matches l' r').
Proof.
  intros L R; apply within_filter; [easy|]; intros x.
  destruct (existsb (matches x) r') eqn:Found; [now rewrite (within_existsb _ _ _ R Found) | easy].
Qed.

Lemma binary_grows op l l' r r' :
  rule (binary_step op) AT_ONCE = ALWAYS -> within l l' -> within r r' ->
  within (apply_binary op l r) (apply_binary op l' r').
Proof.
  destruct op; simpl; try discriminate; intros _ L R; auto using pairs_grow with bags.
  - apply within_filter; eauto using within_existsb.
  - apply within_flat_map; auto with bags; intros x _; apply within_repeat.
    generalize (within_copies x _ _ L) (within_copies x _ _ R); lia.
Qed.

Lemma binary_grows_left op l l' r r' :
  rule (binary_step op) AFTER_RIGHT = ALWAYS -> within l l' -> Permutation r r' ->
  within (apply_binary op l r) (apply_binary op l' r').
Proof.
  intros Rule L R; destruct op; try discriminate; try solve [apply binary_grows; auto with bags];
    simpl; auto 7 using pairs_grow, unmatched_grow with bags.
  apply within_flat_map; auto with bags; intros x _; apply within_repeat.
  generalize (within_copies x _ _ L) (within_copies x r' r ltac:(auto with bags)); lia.
Qed.

Lemma binary_same op l l' r r' :
  Permutation l l' -> Permutation r r' -> Permutation (apply_binary op l r) (apply_binary op l' r').
Proof.
  intros L R; apply within_antisym; destruct op; try solve [apply binary_grows_left; auto with bags];
    simpl; auto 8 using pairs_grow, unmatched_grow with bags.
Qed.

(** Joins in which every row begins with a left row. *)
Definition extends_left (op : binary) : Prop :=
  match op with InnerJoin _ | SemiJoin _ | AntiJoin _ | LeftJoin _ _ => True | _ => False end.

(** Their rows in a region come only from the left rows that can begin one. *)
Lemma only_left_region op region left_region l r :
  extends_left op -> (forall x y, region (x ++ y) = true -> left_region x = true) ->
  filter region (apply_binary op l r) = filter region (apply_binary op (filter left_region l) r).
Proof.
  intros Extends Begins.
  assert (Outside : forall x y, left_region x = false -> region (x ++ y) = false).
  { intros x y Out; destruct (region (x ++ y)) eqn:Inside; [now rewrite (Begins _ _ Inside) in Out | easy]. }
  assert (Pairs : forall matches, filter region (pairs matches l r) = filter region (pairs matches (filter left_region l) r)).
  { intros matches; unfold pairs; induction l as [|x l IH]; simpl; [easy|].
    destruct (left_region x) eqn:Inside; simpl; rewrite !filter_app, IH; [easy|].
    rewrite (filter_constant region false (map _ _)); [easy|]; intros z (y & <- & _)%in_map_iff; auto. }
  assert (Kept : forall test y,
    filter (fun x => region (x ++ y)) (filter test l) = filter (fun x => region (x ++ y)) (filter test (filter left_region l))).
  { intros test y; rewrite !filter_filter; apply filter_ext; intros x.
    destruct (left_region x) eqn:Inside; [now rewrite andb_true_r | now rewrite Outside]. }
  assert (Bare : forall rows, filter region rows = filter (fun x => region (x ++ [])) rows)
    by (intros rows; apply filter_ext; intros x; now rewrite app_nil_r).
  destruct op; try easy; simpl; unfold unmatched; try solve [apply Pairs | rewrite !Bare; apply Kept].
  now rewrite !filter_app, !filter_map, Pairs, Kept.
Qed.

(** The right rows that can make a difference to a left one. *)
Definition partners (op : binary) : row -> row -> bool :=
  match op with
  | InnerJoin matches | SemiJoin matches | AntiJoin matches | LeftJoin matches _ => matches
  | _ => fun _ _ => true
  end.

(** Such a join needs nothing of its right input but the partners of its left rows. *)
Lemma only_partners op l r r' :
  extends_left op -> (forall x, In x l -> Permutation (filter (partners op x) r) (filter (partners op x) r')) ->
  Permutation (apply_binary op l r) (apply_binary op l r').
Proof.
  intros Extends Same.
  assert (Pairs : Permutation (pairs (partners op) l r) (pairs (partners op) l r')).
  { apply within_antisym; apply within_flat_map; auto with bags. }
  assert (Found : forall x, In x l -> existsb (partners op x) r = existsb (partners op x) r').
  { intros x X; apply eq_true_iff_eq; rewrite !existsb_exists.
    split; intros [y Y%filter_In]; exists y; apply filter_In; [now rewrite <- (Same x X) | now rewrite (Same x X)]. }
  assert (Unmatched : unmatched (partners op) l r = unmatched (partners op) l r')
    by (apply filter_ext_in; intros x X; now rewrite Found).
  destruct op; try easy; simpl in *; rewrite ?Unmatched, ?Pairs; try easy.
  now rewrite (filter_ext_in _ _ _ Found).
Qed.

(** An outer join so far: its matches, and each side's padded rows if the other side is whole. *)
Definition matches_first (op : binary) (left_whole right_whole : bool) (l r : bag) : bag :=
  let given (whole : bool) (rows : bag) := if whole then rows else [] in
  match op with
  | LeftJoin matches padding =>
      pairs matches l r ++ given right_whole (map (fun x => x ++ padding) (unmatched matches l r))
  | FullJoin matches left_padding right_padding =>
      pairs matches l r
      ++ given right_whole (map (fun x => x ++ right_padding) (unmatched matches l r))
      ++ given left_whole (map (app left_padding) (unmatched (fun y x => matches x y) r l))
  | _ => apply_binary op l r
  end.

Lemma matches_first_grows op lw lw' rw rw' l l' r r' :
  rule (binary_step op) MATCHES_FIRST = ALWAYS -> within l l' -> within r r' ->
  (lw = true -> lw' = true /\ Permutation l l') -> (rw = true -> rw' = true /\ Permutation r r') ->
  within (matches_first op lw rw l r) (matches_first op lw' rw' l' r').
Proof.
  intros Rule L R Left Right; destruct op; try discriminate; simpl;
    (destruct lw; [destruct (Left eq_refl) as [-> ?]|]); (destruct rw; [destruct (Right eq_refl) as [-> ?]|]);
    auto 8 using pairs_grow, unmatched_grow, within_nil with bags.
Qed.

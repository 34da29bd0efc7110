(** Filters, projections, unions, joins and set operations: what each means, what it may give so far, and what it may still give. *)
From Tideline Require Export Frontiers Rules.

Inductive unary := Filter (test : row -> bool) | Project (f : row -> row).

Definition unary_step (op : unary) : step := match op with Filter _ => FILTER | Project _ => PROJECT end.
Definition apply_unary (op : unary) : bag -> bag := match op with Filter test => filter test | Project f => map f end.

(** Each row gives one row at most, so a box can go on counting them. *)
Definition unary_transfer (op : unary) : frontier -> frontier :=
  map (fun b => {| inside := apply_unary op (inside b);
                   at_most := fun wanted => at_most b (fun r => existsb wanted (apply_unary op [r])) |}).

Lemma unary_same op a b : Permutation a b -> Permutation (apply_unary op a) (apply_unary op b).
Proof. destruct op; simpl; auto using same_filter, Permutation_map. Qed.

Theorem unary_transfer_covers op f a b : covers f a b -> covers (unary_transfer op f) (apply_unary op a) (apply_unary op b).
Proof.
  intros (parts & Fit & Rest%(unary_same op)); exists (map (apply_unary op) parts); split.
  - clear Rest; induction Fit as [|x part f parts [Inside Few] _ IH]; constructor; [split; simpl | easy].
    + destruct op; [intros r; simpl; rewrite !filter_In; intuition | now apply incl_map].
    + intros wanted most <-%Few; apply Nat.eq_le_incl; clear; induction part as [|r part IH]; [now destruct op|].
      destruct op as [test|f]; simpl in *; [destruct (test r)|]; simpl; try destruct (wanted _); simpl; auto.
  - rewrite <- Rest; destruct op; simpl; now rewrite ?filter_app, ?concat_filter_map, ?map_app, ?concat_map.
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

(** The right rows that can make a difference to a left one. *)
Definition partners (op : binary) : row -> row -> bool :=
  match op with
  | Union => fun _ _ => false
  | InnerJoin matches | SemiJoin matches | AntiJoin matches | LeftJoin matches _ | FullJoin matches _ _ => matches
  | Intersect | Except => row_eqb
  end.

Definition pairs (matches : row -> row -> bool) (l r : bag) : bag :=
  flat_map (fun x => map (app x) (filter (matches x) r)) l.

Definition matched (matches : row -> row -> bool) (l r : bag) : bag := filter (fun x => existsb (matches x) r) l.
Definition unmatched (matches : row -> row -> bool) (l r : bag) : bag := filter (fun x => negb (existsb (matches x) r)) l.

Definition tally (f : nat -> nat -> nat) (ready : row -> bool) (l r : bag) : bag :=
  flat_map (fun x => repeat x (f (copies x l) (copies x r))) (filter ready (distinct l)).

(** What a step gives, if only the rows that are ready may count as having no partner. *)
Definition offered (op : binary) (left_ready right_ready : row -> bool) (l r : bag) : bag :=
  let lone_left := unmatched (partners op) (filter left_ready l) r in
  let lone_right := unmatched (turned (partners op)) (filter right_ready r) l in
  match op with
  | Union => l ++ r
  | InnerJoin matches => pairs matches l r
  | SemiJoin matches => matched matches l r
  | AntiJoin _ => lone_left
  | LeftJoin matches padding => pairs matches l r ++ map (fun x => x ++ padding) lone_left
  | FullJoin matches left_padding right_padding =>
      pairs matches l r ++ map (fun x => x ++ right_padding) lone_left ++ map (app left_padding) lone_right
  | Intersect => tally Nat.min always l r
  | Except => tally Nat.sub left_ready l r
  end.

(** SQL's meaning. *)
Definition apply_binary (op : binary) : bag -> bag -> bag := offered op always always.

(** The step has got [l] and [r], and their frontiers are [fl] and [fr]. *)
Definition binary_transfer (op : binary) (left_ready right_ready : row -> bool) (l r : bag) (fl fr : frontier) : frontier :=
  let matches := partners op in
  let new_pairs := pairs matches (coming fl) (r ++ coming fr) ++ pairs matches l (coming fr) in
  let lone_left := unmatched matches (waiting left_ready l (coming fl)) r in
  let lone_right := unmatched (turned matches) (waiting right_ready r (coming fr)) l in
  match op with
  | Union => fl ++ fr
  | InnerJoin _ => [any_number new_pairs]
  | SemiJoin _ | Intersect => [any_number (matched matches (coming fl) (r ++ coming fr) ++ matched matches l (coming fr))]
  | AntiJoin _ => [any_number lone_left]
  | LeftJoin _ padding => [any_number new_pairs; any_number (map (fun x => x ++ padding) lone_left)]
  | FullJoin _ left_padding right_padding =>
      [any_number new_pairs; any_number (map (fun x => x ++ right_padding) lone_left); any_number (map (app left_padding) lone_right)]
  | Except => [any_number (waiting left_ready l (coming fl))]
  end.

Lemma in_pairs matches l r x y : In x l -> In y r -> matches x y = true -> In (x ++ y) (pairs matches l r).
Proof. intros; apply in_flat_map; exists x; split; [|apply in_map, filter_In]; easy. Qed.

Lemma in_matched matches l r x y : In x l -> In y r -> matches x y = true -> In x (matched matches l r).
Proof. intros; apply filter_In; rewrite existsb_exists; eauto. Qed.

Section Parts.
  Variables (l l' r r' new_l new_r : bag).
  Hypotheses (Left : adds (among new_l) l l') (Right : adds (among new_r) r r').

  Let on_the_right y : In y r' -> In y (r ++ new_r).
  Proof. intros Y; now apply in_or_app, (adds_in _ _ _ _ Right). Qed.

  Lemma pairs_add matches :
    adds (among (pairs matches new_l (r ++ new_r) ++ pairs matches l new_r)) (pairs matches l r) (pairs matches l' r').
  Proof.
    apply (adds_flat_map _ _ _ _ _ _ Left).
    - intros x X; eapply adds_map; [now apply (adds_filter _ _ _ _ _ Right)|].
      intros y [Match [Y|[_ No]]]; [apply in_or_app; right; now apply in_pairs | congruence].
    - intros x z X (y & <- & [Y Match]%filter_In)%in_map_iff; apply in_or_app; left; auto using in_pairs.
  Qed.

  Lemma matched_add matches :
    adds (among (matched matches new_l (r ++ new_r) ++ matched matches l new_r)) (matched matches l r) (matched matches l' r').
  Proof.
    eapply adds_weaken; [apply (adds_filter _ _ _ _ _ Left); intros x; eapply within_existsb, adds_within, Right|].
    intros x _ [(y & Y & Match)%existsb_exists [X|[X None]]]; apply in_or_app; [left | right]; apply (in_matched _ _ _ _ y); auto.
    destruct (adds_in _ _ _ _ Right Y); [|easy]; rewrite (proj2 (existsb_exists _ _)) in None; now eauto.
  Qed.

  Lemma intersection_adds :
    adds (among (matched row_eqb new_l (r ++ new_r) ++ matched row_eqb l new_r))
      (tally Nat.min always l r) (tally Nat.min always l' r').
  Proof.
    assert (Common : forall x y, In y (repeat x (Nat.min (copies x l') (copies x r'))) -> y = x /\ In x (r ++ new_r)).
    { intros x y Y; split; [now apply repeat_spec in Y | apply on_the_right, (count_occ_In row_eq_dec)].
      fold (copies x r'); destruct (copies x r'); [now rewrite Nat.min_0_r in Y | lia]. }
    unfold tally; rewrite !filter_always; apply (adds_flat_map _ _ _ _ _ _ (adds_distinct _ _ _ Left)).
    - intros x X%nodup_In; destruct (in_dec row_eq_dec x (new_l ++ new_r)) as [New|Old]; rewrite in_app_iff in *.
      + apply within_adds.
        * apply within_repeat, Nat.min_le_compat; eauto using within_copies, adds_within.
        * intros y [-> Y]%Common; apply in_or_app; destruct New; [left | right]; now apply (in_matched _ _ _ _ x), row_eqb_eq.
      + rewrite (adds_copies _ _ _ x Left), (adds_copies _ _ _ x Right) by tauto; now apply adds_nothing.
    - intros x y X [-> Y]%Common; apply in_or_app; left; now apply (in_matched _ _ _ _ x), row_eqb_eq.
  Qed.

  Lemma unmatched_add matches ready ready' : has_partners matches ready ready' r r' ->
    adds (among (unmatched matches (waiting ready l new_l) r))
      (unmatched matches (filter ready l) r) (unmatched matches (filter ready' l') r').
  Proof.
    intros Complete; unfold unmatched; rewrite !filter_filter; eapply adds_weaken; [apply (adds_filter _ _ _ _ _ Left)|].
    - intros x [Alone [-> Same]%Complete]%andb_prop; now rewrite <- (same_existsb _ _ _ Same), Alone.
    - intros x _ [[Alone _]%andb_prop Waits]; apply filter_In; rewrite in_waiting.
      destruct (existsb (matches x) r) eqn:Found; [|tauto].
      now rewrite (within_existsb _ _ _ (adds_within _ _ _ Right) Found) in Alone.
  Qed.

  Lemma difference_adds ready ready' : has_partners row_eqb ready ready' r r' ->
    adds (among (waiting ready l new_l)) (tally Nat.sub ready l r) (tally Nat.sub ready' l' r').
  Proof.
    intros Complete; eapply adds_flat_map; [apply (adds_filter _ _ _ _ _ (adds_distinct _ _ _ Left)), Complete | |].
    - intros x [_ [_ Same%Permutation_length]%Complete]%filter_In; rewrite <- !copies_by_filter in Same; rewrite Same.
      destruct (in_dec row_eq_dec x new_l) as [New|Old]; [|rewrite (adds_copies _ _ _ x Left Old); now apply adds_nothing].
      apply within_adds; [|intros y ->%repeat_spec; apply in_waiting; now left].
      apply within_repeat, Nat.sub_le_mono_r; eauto using within_copies, adds_within.
    - intros x y [_ Waits] ->%repeat_spec; apply in_waiting; unfold distinct in Waits; now rewrite nodup_In in Waits.
  Qed.
End Parts.

Theorem binary_transfer_covers op left_ready left_ready' right_ready right_ready' l l' r r' fl fr :
  covers fl l l' -> covers fr r r' ->
  has_partners (partners op) left_ready left_ready' r r' /\ has_partners (turned (partners op)) right_ready right_ready' l l'
  \/ rule (binary_step op) AT_ONCE = ALWAYS ->
  covers (binary_transfer op left_ready right_ready l r fl fr)
    (offered op left_ready right_ready l r) (offered op left_ready' right_ready' l' r').
Proof.
  intros Left Right Ready; pose proof (covers_adds _ _ _ Left) as L; pose proof (covers_adds _ _ _ Right) as R.
  destruct op; simpl in *; auto using covers_app, adds_covers, pairs_add, matched_add, intersection_adds;
    (destruct Ready as [[LeftReady RightReady]|]; [|easy]);
    repeat apply (covers_app [_] (_ :: _)); apply adds_covers; eauto using pairs_add, unmatched_add, difference_adds;
    (eapply adds_map; [eapply unmatched_add; eassumption | intros x X; apply in_map_iff; eauto]).
Qed.

Lemma binary_same op l l' r r' :
  Permutation l l' -> Permutation r r' -> Permutation (apply_binary op l r) (apply_binary op l' r').
Proof.
  intros L R; apply within_antisym; eapply covers_within, (binary_transfer_covers op _ _ _ _ _ _ _ _ [] []);
    try (apply covers_same; auto with bags); left; split; intros x _; auto using same_filter with bags.
Qed.

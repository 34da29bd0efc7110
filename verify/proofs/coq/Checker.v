(** A checker that runs, and a proof that what it accepts is well typed. The build gives it and plan.check.Checker the
    same random certificates. It knows the rule table, thresholds, and a grouping's reasons. *)
From Tideline Require Export Plans BuiltIns.

(** A way to choose a part of a condition. *)
Inductive choice := Whole | OfBoth (first second : choice) | OfFirst (c : choice) | OfSecond (c : choice).

(** Only an OR may lose an argument. *)
Fixpoint part (how : choice) (c : condition) : option condition :=
  match how, c with
  | Whole, _ => Some c
  | OfBoth first second, And a b => match part first a, part second b with Some x, Some y => Some (And x y) | _, _ => None end
  | OfBoth first second, Or a b => match part first a, part second b with Some x, Some y => Some (Or x y) | _, _ => None end
  | OfFirst how, Or a _ => part how a
  | OfSecond how, Or _ b => part how b
  | _, _ => None
  end.

Theorem parts_suffice r how : forall c some, part how c = Some some -> decide some r = Some true -> decide c r = Some true.
Proof.
  induction how as [|first IHa second IHb|how IH|how IH]; intros c some; [now intros [= ->] | ..];
    destruct c as [| | |a b|a b]; try easy; simpl.
  1, 2: destruct (part first a) as [x|] eqn:X, (part second b) as [y|] eqn:Y; try easy; intros [= <-]; simpl;
    generalize (IHa _ _ X) (IHb _ _ Y); destruct (decide x r) as [[]|], (decide y r) as [[]|]; try easy;
    destruct (decide a r) as [[]|], (decide b r) as [[]|]; simpl; intuition congruence.
  - now intros Part ->%(IH _ _ Part).
  - intros Part ->%(IH _ _ Part); now destruct (decide a r) as [[]|].
Qed.

Inductive claim :=
  | Plain (when : release)
  (** [sums] has the position of each sum that is tried at its worst, and whether that is its least. *)
  | Frontier (by_bounds : bool) (threshold : option choice) (sums : list (nat * bool)).

Inductive certificate :=
  | Scanned (c : claim) (pieces : list nat)
  | Stepped (c : claim) (op : unary) (input : certificate)
  | Combined (c : claim) (op : binary) (l r : certificate)
  | Windowed (c : claim) (w : window) (input : certificate)
  (** [claimed] is how the planner says that each key and aggregate moves. *)
  | Grouped (c : claim) (keys : list nat) (calls : list call) (gives : output) (claimed : list motion) (input : certificate).

Definition at_position (motions : list motion) (position : nat) : motion := nth position motions UNKNOWN.

Definition implies (known claimed : motion) : bool :=
  match known, claimed with
  | FIXED, _ | _, UNKNOWN | RISING, RISING | FALLING, FALLING => true
  | _, _ => false
  end.

Section Grouping.
  Variables (keys : list nat) (calls : list call) (o : output) (claimed : list motion).

  Definition claims_hold : bool :=
    forallb (fun position => implies (known_motion keys calls position) (at_position claimed position)) (seq 0 (length claimed)).

  Definition margin_at (sums : list (nat * bool)) (position : nat) : option margin :=
    match find (fun sum => fst sum =? position) sums, call_at keys calls position with
    | Some (_, least), Some (Call SUM summed) => Some {| summed := summed; least := least |}
    | _, _ => None
    end.

  Definition motion_at (sums : list (nat * bool)) (position : nat) : motion :=
    match margin_at sums position with Some m => if least m then RISING else FALLING | None => at_position claimed position end.

  Definition chosen (threshold : option choice) : option condition :=
    match threshold, o with Some how, KeysWhere having => part how having | _, _ => None end.

  Definition reasons_of (by_bounds : bool) (threshold : option choice) (sums : list (nat * bool)) : reasons := {|
    unbeaten := fun so_far r => by_bounds && extremes_unbeaten keys calls so_far r;
    sufficient := chosen threshold;
    margins := margin_at sums;
  |}.

  Definition reasons_hold (by_bounds : bool) (threshold : option choice) (sums : list (nat * bool)) : bool :=
    implb by_bounds ((0 <? length calls) && forallb is_extreme calls)
    && match threshold, chosen threshold with
       | None, _ => true
       | Some _, None => false
       | Some _, Some c =>
           forallb (fun sum => if margin_at sums (fst sum) then true else false) sums && (claims_hold && stays (motion_at sums) true c)
       end.

  Lemma claims_follow position input : claims_hold = true -> column_moves (group_by keys calls o) position (at_position claimed position) input.
  Proof.
    intros Hold r rows R; destruct (le_lt_dec (length claimed) position).
    - unfold at_position; now rewrite nth_overflow.
    - unfold claims_hold in Hold; rewrite forallb_forall in Hold.
      generalize (Hold position ltac:(apply in_seq; lia)) (built_ins_move keys calls o position input r rows R).
      destruct (known_motion _ _ _); [intros _ ->; apply moves_refl | now destruct (at_position claimed position) ..].
  Qed.

  Lemma reasons_are_justified by_bounds threshold sums input :
    reasons_hold by_bounds threshold sums = true -> justified (group_by keys calls o) (reasons_of by_bounds threshold sums) input.
  Proof.
    unfold reasons_hold; rewrite andb_true_iff; intros [Extremes Threshold]; split.
    - intros r rows [-> Unbeaten]%andb_prop; apply andb_prop in Extremes as [_ Extremes]; now apply (extremes_are_unbeaten keys calls o).
    - intros c Chosen; cbn [sufficient reasons_of] in Chosen; destruct threshold as [how|]; [|easy].
      rewrite Chosen in Threshold; unfold chosen in Chosen; apply andb_prop in Threshold as [_ [Hold Stays]%andb_prop].
      assert (exists having, o = KeysWhere having /\ part how having = Some c) as (having & Having & Part) by (destruct o; now eauto).
      exists having, (motion_at sums); repeat split; eauto using parts_suffice.
      intros position; unfold motion_at; simpl; destruct (margin_at sums position) as [m|] eqn:Margin; [split; [easy|] | now apply claims_follow].
      unfold margin_at in Margin; destruct (find _ _) as [[]|], (call_at keys calls position) as [[[] summed]|] eqn:Sum; try easy.
      injection Margin as <-; now apply sums_add.
  Qed.
End Grouping.

Definition claimed_timing (c : claim) : timing := match c with Plain when => timing_of when | Frontier _ _ _ => BY_FRONTIER end.

(** A step other than a grouping has no use for a threshold. *)
Definition permits (s : step) (c : claim) : bool :=
  match rule s (claimed_timing c), c with NEVER, _ | _, Frontier _ (Some _) _ => false | _, _ => true end.

Fixpoint accepts (p : certificate) : bool :=
  match p with
  | Scanned c _ => permits SCAN c
  | Stepped c op input => permits (unary_step op) c && accepts input
  | Combined c op l r => permits (binary_step op) c && (accepts l && accepts r)
  | Windowed c w input => permits (window_step w) c && accepts input
  | Grouped c keys calls o claimed input =>
      match rule (grouping_step (group_by keys calls o)) (claimed_timing c), c, o with
      | ALWAYS, _, _ => true
      | IF_THRESHOLD, _, KeysWhere test => claims_hold keys calls claimed && stays (at_position claimed) true test
      | IF_REASONS, Frontier by_bounds threshold sums, _ => reasons_hold keys calls o claimed by_bounds threshold sums
      | _, _, _ => false
      end && accepts input
  end.

Section Soundness.
  Variables (content : nat -> bag) (statistics : nat -> box) (declines : nat -> row -> bool).

  Definition release_of (keys : list nat) (calls : list call) (o : output) (c : claim) : release :=
    match c with
    | Plain when => when
    | Frontier by_bounds threshold sums => ByFrontier (reasons_of keys calls o by_bounds threshold sums) declines
    end.

  Fixpoint plan_of (p : certificate) : plan :=
    let timed := release_of [] [] Keys in
    match p with
    | Scanned c pieces => Scan (timed c) pieces
    | Stepped c op input => Unary (timed c) op (plan_of input)
    | Combined c op l r => Binary (timed c) op (plan_of l) (plan_of r)
    | Windowed c w input => Window (timed c) w (plan_of input)
    | Grouped c keys calls o _ input => Group (release_of keys calls o c) (group_by keys calls o) (plan_of input)
    end.

  (** All that the checker takes on trust: a scan lists no piece twice, and the pieces' statistics are true. *)
  Fixpoint truthful (p : certificate) : Prop :=
    match p with
    | Scanned _ pieces => NoDup pieces /\ forall piece, In piece pieces -> holds (statistics piece) (content piece)
    | Stepped _ _ input | Windowed _ _ input | Grouped _ _ _ _ _ input => truthful input
    | Combined _ _ l r => truthful l /\ truthful r
    end.

  Lemma same_timing keys calls o c : timing_of (release_of keys calls o c) = claimed_timing c.
  Proof. now destruct c. Qed.

  Lemma permitted s c : permits s c = true -> allowed s (release_of [] [] Keys c).
  Proof. unfold permits, allowed; rewrite same_timing; now destruct (rule _ _). Qed.

  Theorem accepted_is_well_typed p : truthful p -> accepts p = true -> well_typed content statistics (plan_of p).
  Proof.
    induction p as [| | | |c keys calls o claimed input IH]; cbn [truthful accepts plan_of well_typed];
      rewrite ?andb_true_iff; try solve [intuition auto using permitted].
    intros Truthful [Premise Input]; split; [|auto]; rewrite same_timing; destruct (rule _ _); try easy.
    - destruct o as [| |test]; try easy; apply andb_prop in Premise as [Hold Stays].
      exists test, (at_position claimed); auto using claims_follow.
    - destruct c; [easy | now apply (reasons_are_justified _ _ _ claimed)].
  Qed.
End Soundness.

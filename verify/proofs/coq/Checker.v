(** A checker that runs, and a proof that what it accepts is well typed. The build gives it and plan.check.Checker the
    same random certificates. It knows the rule table, thresholds, and seals by one stored column. *)
From Tideline Require Export Plans.

Inductive claim :=
  | Plain (when : release)
  (** ByPartition or ByRange: the key at this position is a copy of this stored column. *)
  | Sealed (position column : nat).

Inductive certificate :=
  | Scanned (c : claim) (pieces : list nat)
  | Projected (c : claim) (terms : list term) (input : certificate)
  | Stepped (c : claim) (op : unary) (input : certificate)
  | Combined (c : claim) (op : binary) (l r : certificate)
  (** [known] is how each key and aggregate really moves, and [claimed] is what the planner says. *)
  | Grouped (c : claim) (keys : list nat) (a : aggregate) (gives : output) (known claimed : list motion)
      (input : certificate).

Definition times (factor : N) : term -> term :=
  Ordered (Z.mul (Z.of_N factor)) (fun x y => Z.mul_le_mono_nonneg_l x y _ (N2Z.is_nonneg factor)).

Definition at_position (motions : list motion) (position : nat) : motion := nth position motions UNKNOWN.

Definition implies (known claimed : motion) : bool :=
  match known, claimed with
  | FIXED, _ | _, UNKNOWN | RISING, RISING | FALLING, FALLING => true
  | _, _ => false
  end.

Definition claims_hold (known claimed : list motion) : bool :=
  forallb (fun position => implies (at_position known position) (at_position claimed position)) (seq 0 (length claimed)).

(** The stored column that a column copies, if every step on the way lets rows go at once. *)
Fixpoint source (p : certificate) (column : nat) : option nat :=
  match p with
  | Scanned (Plain AtOnce) _ => Some column
  | Projected (Plain AtOnce) terms input =>
      match nth column terms (Constant None) with Column below => source input below | _ => None end
  | Stepped (Plain AtOnce) (Filter _ | Distinct) input => source input column
  | _ => None
  end.

Definition claimed_timing (c : claim) : timing := match c with Plain when => timing_of when | Sealed _ _ => BY_SEAL end.
Definition always (s : step) (c : claim) : bool := match rule s (claimed_timing c) with ALWAYS => true | _ => false end.

Definition grouping_of (keys : list nat) (a : aggregate) (o : output) : grouping := {|
  key := fun r => map (fun column => nth column r None) keys;
  given := match keys, o with [], (Values | KeysWhere _) => [[]] | _, _ => [] end;
  aggregates := a;
  gives := o;
|}.

Fixpoint accepts (p : certificate) : bool :=
  match p with
  | Scanned c _ => always SCAN c
  | Projected c _ input => always PROJECT c && accepts input
  | Stepped c op input => always (unary_step op) c && accepts input
  | Combined c op l r => always (binary_step op) c && (accepts l && accepts r)
  | Grouped c keys a o known claimed input =>
      match rule (grouping_step (grouping_of keys a o)) (claimed_timing c), c, o with
      | ALWAYS, _, _ => true
      | IF_THRESHOLD, _, KeysWhere test => claims_hold known claimed && stays (at_position claimed) true test
      | IF_CONFINED, Sealed position column, _ =>
          match nth_error keys position with
          | Some k => match source input k with Some stored => stored =? column | None => false end
          | None => false
          end
      | _, _, _ => false
      end && accepts input
  end.

Section Soundness.
  Variable content : nat -> bag.

  (** Whether a piece may have this value in this column, by its partition or by its statistics. *)
  Variable admits : nat -> value -> nat -> bool.
  Hypothesis metadata_is_true : forall column piece r, In r (content piece) -> admits column (nth column r None) piece = true.

  Fixpoint pieces_of (p : certificate) : list nat :=
    match p with
    | Scanned _ pieces => pieces
    | Projected _ _ input | Stepped _ _ input | Grouped _ _ _ _ _ _ input => pieces_of input
    | Combined _ _ l r => pieces_of l ++ pieces_of r
    end.

  Definition release_of (c : claim) (pieces : list nat) : release :=
    match c with
    | Plain when => when
    | Sealed position column => BySeal (fun k => filter (admits column (nth position k None)) pieces)
    end.

  Fixpoint plan_of (p : certificate) : plan :=
    match p with
    | Scanned c pieces => Scan (release_of c []) pieces
    | Projected c terms input => Unary (release_of c []) (Project (fun r => map (fun t => evaluate t r) terms)) (plan_of input)
    | Stepped c op input => Unary (release_of c []) op (plan_of input)
    | Combined c op l r => Binary (release_of c []) op (plan_of l) (plan_of r)
    | Grouped c keys a o _ _ input => Group (release_of c (pieces_of input)) (grouping_of keys a o) (plan_of input)
    end.

  (** What the checker takes on trust: that a scan lists no piece twice, and that aggregates move as Z3 proved. *)
  Fixpoint truthful (p : certificate) : Prop :=
    match p with
    | Scanned _ pieces => NoDup pieces
    | Projected _ _ input | Stepped _ _ input => truthful input
    | Combined _ _ l r => truthful l /\ truthful r
    | Grouped _ keys a o known _ input =>
        moves_as_claimed (grouping_of keys a o) (at_position known) (answer content (plan_of input)) /\ truthful input
    end.

  Lemma same_timing c pieces : timing_of (release_of c pieces) = claimed_timing c.
  Proof. now destruct c. Qed.

  Lemma always_allowed s c pieces : always s c = true -> rule s (timing_of (release_of c pieces)) = ALWAYS.
  Proof. unfold always; rewrite same_timing; now destruct (rule _ _). Qed.

  Lemma claims_follow known claimed before after :
    claims_hold known claimed = true -> row_moves (at_position known) before after -> row_moves (at_position claimed) before after.
  Proof.
    intros Hold Moves position; destruct (le_lt_dec (length claimed) position).
    - unfold at_position; now rewrite (nth_overflow claimed).
    - unfold claims_hold in Hold; rewrite forallb_forall in Hold.
      generalize (Hold position ltac:(apply in_seq; lia)) (Moves position).
      destruct (at_position known position); [intros _ ->; apply moves_refl | now destruct (at_position claimed position) ..].
  Qed.

  Lemma source_confines p stored v : forall column region,
    source p column = Some stored -> (forall r, region r = true -> nth column r None = v) ->
    confined content (plan_of p) region (filter (admits stored v) (pieces_of p)).
  Proof.
    induction p as [c pieces|c terms input IH|c op input IH| |]; try easy;
      destruct c as [[]|]; try easy; simpl; intros column region Source Region.
    - injection Source as <-; constructor; intros piece r Piece R <-%Region; apply filter_In; auto.
    - destruct (nth column terms _) as [below| | | | |] eqn:Copy; try easy.
      constructor; apply (IH below); [easy|]; intros r <-%Region.
      symmetry; etransitivity; [exact (map_nth (fun t => evaluate t r) terms (Constant None) column) | now rewrite Copy].
    - destruct op; try easy; constructor; eauto.
  Qed.

  Theorem accepted_is_well_typed p : truthful p -> accepts p = true -> well_typed content (plan_of p).
  Proof.
    induction p as [c pieces|c terms input IH|c op input IH|c op l IHl r IHr|c keys a o known claimed input IH];
      cbn [truthful accepts plan_of well_typed]; intros Truthful.
    - auto using always_allowed.
    - intros [Always Input]%andb_prop; rewrite always_allowed; auto.
    - intros [Always Input]%andb_prop; rewrite always_allowed; auto.
    - intros [Always [Left Right]%andb_prop]%andb_prop; destruct Truthful; auto using always_allowed.
    - intros [Premise Input]%andb_prop; destruct Truthful as [Moves Truthful]; split; [|auto].
      rewrite same_timing; destruct (rule _ _); try easy.
      + destruct o as [|test|]; try easy; apply andb_prop in Premise as [Hold Stays].
        exists test, (at_position claimed); repeat split; [|easy].
        intros k r rows Rows; eapply claims_follow; eauto.
      + destruct c as [|position column]; [easy|]; simpl; intros k.
        destruct (nth_error keys position) as [below|] eqn:Key; [|easy].
        destruct (source input below) as [stored|] eqn:Source; [apply Nat.eqb_eq in Premise as -> | easy].
        apply (source_confines _ _ _ below _ Source); intros r <-%row_eqb_eq.
        symmetry; apply nth_error_nth, (map_nth_error (fun column => nth column r None) _ _ Key).
  Qed.
End Soundness.

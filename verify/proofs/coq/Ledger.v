(** The ledger turns deliveries that come in any order, any number of times, into each piece once. *)
From Tideline Require Export Bags.

Section Ledger.
  (** The snapshot: the rows of each piece. Two scans of one table name their pieces differently. *)
  Variable content : nat -> bag.

  (** What arrived, in order. A failed attempt adds nothing; a retry or a hedge adds the piece again. *)
  Definition log := list (nat * bag).

  (** Attempts at one piece give the same rows, though perhaps in another order. *)
  Definition honest (deliveries : log) : Prop :=
    forall piece rows, In (piece, rows) deliveries -> Permutation rows (content piece).

  Definition mentions (deliveries : log) (piece : nat) : bool :=
    existsb (fun delivery => fst delivery =? piece) deliveries.

  Fixpoint accept (missing : list nat) (deliveries : log) : bag :=
    match deliveries with
    | [] => []
    | (piece, rows) :: later =>
        (if existsb (Nat.eqb piece) missing then rows else [])
        ++ accept (filter (fun other => negb (piece =? other)) missing) later
    end.

  Lemma take_one piece others pieces : NoDup pieces ->
    Permutation
      ((if existsb (Nat.eqb piece) pieces then content piece else [])
       ++ flat_map content (filter others (filter (fun other => negb (piece =? other)) pieces)))
      (flat_map content (filter (fun other => (piece =? other) || others other) pieces)).
  Proof.
    induction 1 as [|first pieces Fresh _ IH]; simpl; [easy|].
    destruct (Nat.eqb_spec piece first) as [->|_]; simpl.
    - destruct (existsb (Nat.eqb first) pieces) eqn:Again; [|now rewrite <- IH].
      apply existsb_exists in Again as (x & X & Equal); apply Nat.eqb_eq in Equal; congruence.
    - destruct (others first); simpl; rewrite <- IH; [apply Permutation_app_swap_app | easy].
  Qed.

  Theorem ledger_counts_once deliveries : honest deliveries -> forall pieces, NoDup pieces ->
    Permutation (accept pieces deliveries) (flat_map content (filter (mentions deliveries) pieces)).
  Proof.
    induction deliveries as [|[piece rows] later IH]; intros Honest pieces Unique.
    - now rewrite (filter_constant _ false).
    - etransitivity; [|apply (take_one piece (mentions later) pieces Unique)].
      apply Permutation_app.
      + destruct (existsb _ pieces); [apply Honest; now left | easy].
      + apply IH; [intros ? ? ?; apply Honest; now right | now apply NoDup_filter].
  Qed.

  (** How far a query has got. [expanded] says which found rows a recursion has fed to its step. *)
  Record moment := {
    heard : nat -> bool;
    expanded : row -> bool;
    scanned : list nat -> bag;
    scanned_once : forall pieces, NoDup pieces ->
      Permutation (scanned pieces) (flat_map content (filter heard pieces));
  }.

  Definition after (deliveries : log) (proof : honest deliveries) (fed : bag) : moment := {|
    heard := mentions deliveries;
    expanded := fun r => existsb (row_eqb r) fed;
    scanned := fun pieces => accept pieces deliveries;
    scanned_once := ledger_counts_once deliveries proof;
  |}.

  Definition the_start : moment := after [] (fun _ _ nothing => match nothing with end) [].

  Definition the_end : moment := {|
    heard := fun _ => true;
    expanded := fun _ => true;
    scanned := fun pieces => flat_map content (filter (fun _ => true) pieces);
    scanned_once := fun _ _ => Permutation_refl _;
  |}.

  Definition precedes (now later : moment) : Prop :=
    (forall piece, heard now piece = true -> heard later piece = true)
    /\ (forall r, expanded now r = true -> expanded later r = true).

  (** The moments at which the steps have looked at their inputs, the latest first. *)
  Definition history := list moment.
  Definition latest (h : history) : moment := hd the_start h.

  Inductive continues (h : history) : history -> Prop :=
    | not_at_all : continues h h
    | by_a_moment later next : continues h later -> precedes (latest later) next -> continues h (next :: later).

  Definition possible : history -> Prop := continues [].

  (** So any log, cut anywhere, is a possible history. *)
  Theorem deliveries_continue past deliveries more proof proof' fed fed_later :
    let h := after deliveries proof fed :: past in
    continues h (after (deliveries ++ more) proof' (fed ++ fed_later) :: h).
  Proof. repeat constructor; simpl; unfold mentions; intros x Before; now rewrite existsb_app, Before. Qed.

  Lemma continues_trans a b c : continues a b -> continues b c -> continues a c.
  Proof. induction 2; [|constructor]; easy. Qed.

  Lemma continues_precedes h later : continues h later -> precedes (latest h) (latest later).
  Proof. induction 1; unfold precedes in *; simpl; intuition. Qed.

  Lemma can_end h : continues h (the_end :: h).
  Proof. now repeat constructor. Qed.

  (** A step remembers what it has let go, even if its frontier, being rough, later seems to grow again. *)
  Fixpoint ever (test : history -> bool) (h : history) : bool :=
    match h with [] => false | _ :: past => test h || ever test past end.

  Lemma ever_stays test h later : continues h later -> ever test h = true -> ever test later = true.
  Proof. induction 1 as [|later next _ IH]; simpl; intros Ever; [|rewrite IH, orb_true_r]; easy. Qed.

  Lemma ever_was test h : possible h -> ever test h = true -> exists once, possible once /\ continues once h /\ test once = true.
  Proof.
    induction 1 as [|past now Past IH Order]; [easy|]; simpl; intros [Now|(once & ? & ? & ?)%IH]%orb_true_iff.
    - exists (now :: past); repeat split; [now constructor .. | easy].
    - exists once; repeat split; [|constructor|]; easy.
  Qed.
End Ledger.

Arguments heard {content}.
Arguments expanded {content}.
Arguments scanned {content}.
Arguments precedes {content}.
Arguments latest {content}.
Arguments continues {content}.
Arguments possible {content}.
Arguments ever {content}.

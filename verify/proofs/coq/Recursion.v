(** Linear recursion, without rounds: found rows are fed back in any order, while edges still arrive. *)
From Tideline Require Export Bags.

Section Recursion.
  (** What the step derives from one found row and one row of its other input. *)
  Variable derive : row -> row -> bag.
  (** True for UNION, false for UNION ALL. *)
  Variable unique : bool.

  (** The rows that have a derivation of at most [depth] steps, through [fed] rows only. *)
  Fixpoint found (fed : row -> bool) (seed edges : bag) (depth : nat) : bag :=
    match depth with
    | 0 => []
    | S less =>
        (if unique then distinct else id)
          (seed ++ flat_map (fun r => flat_map (derive r) edges) (filter fed (found fed seed edges less)))
    end.

  Lemma step_grows fed fed' seed seed' edges edges' m n :
    (forall r, fed r = true -> fed' r = true) -> within seed seed' -> within edges edges' ->
    within (found fed seed edges m) (found fed' seed' edges' n) ->
    within (found fed seed edges (S m)) (found fed' seed' edges' (S n)).
  Proof.
    intros Fed Seed Edges Less; simpl.
    assert (forall a b, within a b -> within ((if unique then distinct else id) a) ((if unique then distinct else id) b))
      as Keep by (destruct unique; auto with bags).
    apply Keep, within_app, within_flat_map; auto using within_filter, within_flat_map with bags.
  Qed.

  Lemma found_grows fed fed' seed seed' edges edges' :
    (forall r, fed r = true -> fed' r = true) -> within seed seed' -> within edges edges' ->
    forall m n, m <= n -> within (found fed seed edges m) (found fed' seed' edges' n).
  Proof.
    intros Fed Seed Edges; induction m as [|m IH]; intros [|n] Deeper; try apply within_nil; [lia|].
    apply step_grows; auto with arith.
  Qed.

  (** Termination: once every found row has been fed back, nothing is missing. *)
  Lemma nothing_queued fed seed edges depth :
    forallb fed (found fed seed edges depth) = true ->
    found fed seed edges depth = found (fun _ => true) seed edges depth.
  Proof.
    rewrite forallb_forall; induction depth as [|less IH]; intros Fed; [easy|].
    assert (Earlier : forall r, In r (found fed seed edges less) -> fed r = true).
    { intros r R; apply Fed; revert r R; apply within_incl, found_grows; auto with bags. }
    simpl; now rewrite <- (IH Earlier), !(filter_constant _ true).
  Qed.

  (** [depth] is no approximation. If one more step finds nothing, no number of steps does: that is SQL's
      fixpoint. A recursion that never gets there fails on its row budget, and has no answer. *)
  Theorem fixpoint_is_final seed edges depth :
    let all := found (fun _ => true) seed edges in
    within (all (S depth)) (all depth) -> forall more, Permutation (all (more + depth)) (all depth).
  Proof.
    intros all Dry more; apply within_antisym; [|apply found_grows; auto with bags; lia].
    induction more as [|more IH]; [apply within_refl|].
    eapply within_trans; [|exact Dry]; apply step_grows; auto with bags.
  Qed.
End Recursion.

(** The theorem: a well-typed plan releases only rows of its answer, takes none back, and ends with them all. *)
From Tideline Require Export Bounds.

Section Soundness.
  Variable content : nat -> bag.
  Implicit Types now later : moment content.

  Lemma ends p : finished (run (the_end content) p) = true.
  Proof. induction p; rewrite ?unary_finishes, ?binary_finishes; simpl; rewrite ?andb_true_iff, ?forallb_forall; auto. Qed.

  Definition advances (before after : progress) : Prop :=
    within (released before) (released after) /\ (finished before = true -> finished after = true).

  Lemma gate_advances when right_done right_done' done done' rows rows' :
    (right_done = true -> right_done' = true) -> (done = true -> done' = true) ->
    (done = true -> Permutation rows rows') ->
    (when = AtOnce -> within rows rows') ->
    (when = AfterRight -> right_done = true -> within rows rows') ->
    (when = MatchesFirst -> within rows rows') ->
    advances (gate when right_done done rows) (gate when right_done' done' rows').
  Proof.
    intros Right Done Complete Once After Matches; split; [simpl|easy].
    destruct done; [rewrite Done by easy; simpl; auto with bags|].
    destruct when; simpl; rewrite ?orb_true_r; auto with bags.
    destruct right_done; [rewrite Right, orb_true_r|]; auto with bags.
  Qed.

  Lemma finished_stays now later p :
    well_typed content p -> advances (run now p) (run later p) -> finished (run now p) = true ->
    Permutation (released (run now p)) (released (run later p)).
  Proof. intros Typed [_ Stays] Done; now rewrite !finished_is_answer by auto. Qed.

  Lemma group_advances now later when g input :
    well_typed content (Group when g input) -> precedes now later ->
    advances (run now input) (run later input) ->
    within (released (run later input)) (answer content input) ->
    advances (run now (Group when g input)) (run later (Group when g input)).
  Proof.
    intros [Premise Typed] [Heard _] Input Sound; split; [simpl; unfold ready | apply Input].
    destruct (finished (run now input)) eqn:Done.
    { apply groups_settled; intros k _; rewrite (proj2 Input Done).
      split; [easy | now apply same_filter, finished_stays]. }
    unfold grouping_step in *; destruct when as [| | | |awaits|settled]; try solve [now apply groups_settled].
    - assert (Threshold : threshold g (answer content input)) by now destruct (gives g).
      apply groups_grow; intros k _; rewrite orb_true_r.
      assert (Members : within (members g k (released (run now input))) (members g k (released (run later input))))
        by (apply within_filter; [apply Input | easy]).
      repeat split; [easy|]; apply (threshold_grows _ _ _ _ _ Threshold Members).
      intros r [R _]%filter_In; now apply (within_incl _ _ Sound).
    - assert (Confined : forall k, confined content input (fun r => row_eqb (key g r) k) (awaits k))
        by now destruct (gives g).
      apply groups_settled; simpl; intros k; rewrite orb_true_iff, !forallb_forall; intros Sealed; split; [auto|].
      unfold members; now rewrite !(sealed_is_complete _ _ _ _ _ (Confined k)) by auto.
    - assert (Why : row_by_row input /\ bounded_groups content g settled input \/ saturated g settled) by now destruct (gives g).
      apply groups_grow; simpl; intros k Settled; set (rows := members g k (released (run now input))) in *.
      assert (exists rows', Permutation rows' (members g k (released (run later input)))
        /\ settled (heard later) (group_row g k rows') = true /\ within (emit g k rows) (emit g k rows'))
        as (rows' & Same & Stays & Kept).
      { destruct Why as [[Plain Bounded]|Saturated].
        - eexists; split; [|apply (Bounded _ _ _ _ Heard Settled)].
          unfold rows, members; rewrite <- filter_app; apply same_filter.
          now rewrite !released_is_stored, <- stored_splits.
        - destruct (proj1 Input) as [added Added]; exists (members g k added ++ rows); split; [|now apply (Saturated (heard now))].
          unfold rows, members; rewrite <- filter_app; apply same_filter; now rewrite Permutation_app_comm. }
      unfold group_row in *; rewrite <- (total_same _ _ _ Same), Stays, orb_true_r.
      repeat split; [apply within_filter; [apply Input | easy]|].
      eapply within_trans; eauto using emit_same with bags.
  Qed.

  Lemma sort_advances now later settled op input :
    let p := Unary (ByBounds settled) op input in
    well_typed content p -> precedes now later -> advances (run now input) (run later input) ->
    advances (run now p) (run later p).
  Proof.
    intros p [Premise Typed] [Heard _] Input; split; [simpl | apply Input].
    assert (bounded_sort content (apply_unary op) settled input) as (Grows & Leads & Confined) by now destruct op.
    set (region (at_ : moment content) r := finished (run at_ input) || settled (heard at_) r).
    assert (Whole : forall at_, Permutation (apply_unary op (filter (region at_) (released (run at_ input))))
                                            (apply_unary op (filter (region at_) (answer content input)))).
    { intros at_; apply unary_same; unfold region; destruct (finished (run at_ input)) eqn:Done; simpl.
      - now apply same_filter, finished_is_answer.
      - destruct (Confined (heard at_)) as (pieces & Only & All); now apply (sealed_is_complete content at_ _ _ pieces). }
    eapply within_trans; [apply within_same, (Whole now)|].
    eapply within_trans; [|apply within_same, Permutation_sym, (Whole later)]; unfold region.
    destruct (finished (run now input)) eqn:Done; simpl; [rewrite (proj2 Input Done); apply within_refl|].
    set (wider := filter (fun r => _ || _) _).
    replace (filter _ (answer content input)) with (filter (settled (heard now)) wider).
    - eapply within_trans; [|apply within_same, unary_same, (filter_splits (settled (heard now)))].
      apply (Leads (heard now)); intros r [_ R]%filter_In; [easy | now apply negb_true_iff].
    - unfold wider; rewrite filter_filter; apply filter_ext; intros r.
      destruct (settled (heard now) r) eqn:Settled; [now rewrite (Grows _ _ _ Heard Settled), orb_true_r | easy].
  Qed.

  Lemma recursion_advances now later when derive unique depth seed edges :
    let p := Recursive when derive unique depth seed edges in
    well_typed content p -> precedes now later ->
    advances (run now seed) (run later seed) -> advances (run now edges) (run later edges) ->
    advances (run now p) (run later p).
  Proof.
    intros p (_ & TypedSeed & TypedEdges) [_ Fed] Seed Edges; simpl.
    set (rows := found _ _ (expanded now) _ _ _); set (rows' := found _ _ (expanded later) _ _ _).
    assert (Grows : within rows rows') by (apply found_grows; try apply Seed; try apply Edges; auto).
    assert (Same : finished (run now seed) && finished (run now edges) && forallb (expanded now) rows = true ->
      Permutation rows rows').
    { intros [[S E]%andb_prop Dry%nothing_queued]%andb_prop; apply within_antisym; [easy|].
      unfold rows; rewrite Dry; apply found_grows; auto using finished_stays with bags. }
    apply gate_advances; auto; intros Done; specialize (Same Done); revert Done.
    rewrite !andb_true_iff, !forallb_forall; intros [[S E] Dry].
    repeat split; [now apply Seed | now apply Edges | intros r; rewrite <- Same; auto].
  Qed.

  (** The left rows that a sealed join has let through have met all their partners. *)
  Lemma sealed_join_advances now later awaits op l r :
    let p := Binary (BySeal awaits) op l r in
    well_typed content p -> precedes now later ->
    advances (run now l) (run later l) -> advances (run now r) (run later r) ->
    advances (run now p) (run later p).
  Proof.
    intros p [[Never|(same & [= <-] & Rule & Confined)] [L R]] [Heard _] Left Right; [now destruct op|]; split; simpl.
    - set (due (at_ : moment content) x := finished (run at_ r) || forallb (heard at_) (awaits x)).
      assert (Whole : forall at_ rows, Permutation (apply_binary op (filter (due at_) rows) (released (run at_ r)))
                                                   (apply_binary op (filter (due at_) rows) (answer content r))).
      { intros at_ rows; apply only_partners; [now destruct op|]; intros x [_ [Done|Sealed]%orb_true_iff]%filter_In.
        - now apply same_filter, finished_is_answer.
        - destruct (Confined x) as (region & Partners & Only); apply (same_in_less _ region); [easy|].
          apply (sealed_is_complete content at_ _ _ _ Only R); now apply forallb_forall. }
      eapply within_trans; [apply within_same, (Whole now)|].
      eapply within_trans; [|apply within_same, Permutation_sym, (Whole later)].
      apply binary_grows_left; [now destruct op | | easy]; apply within_filter; [apply Left|].
      intros x; unfold due; rewrite !orb_true_iff, !forallb_forall; intros [Done|Sealed]; [left; now apply Right | auto].
    - rewrite !andb_true_iff; intros []; split; [now apply Left | now apply Right].
  Qed.

  Lemma advances_to_answer now p :
    well_typed content p -> advances (run now p) (run (the_end content) p) ->
    within (released (run now p)) (answer content p).
  Proof. intros Typed [Grows _]; eapply within_trans, within_same, finished_is_answer; eauto using ends. Qed.

  Lemma plan_advances p :
    well_typed content p -> forall now later, precedes now later -> advances (run now p) (run later p).
  Proof.
    induction p as [when pieces|when op input IH|when op l IHl r IHr|when g input IH|when derive unique depth seed IHs edges IHe];
      intros Whole now later Order; pose proof Whole as [Rule Typed].
    - destruct Order as [Heard _].
      assert (Done : forallb (heard now) pieces = true -> forallb (heard later) pieces = true)
        by (rewrite !forallb_forall; auto).
      apply gate_advances; try easy.
      + intros All; rewrite !scanned_once, !(filter_constant _ true); try apply forallb_forall; auto.
      + intros _; eapply within_trans; [apply within_same, scanned_once, Typed|].
        eapply within_trans; [|apply within_same, Permutation_sym, scanned_once, Typed].
        apply within_flat_map; auto using within_filter with bags.
      + now intros ->.
    - specialize (IH Typed now later Order).
      destruct when; try (now apply sort_advances); try (now destruct op); apply gate_advances; try easy; try apply IH;
        try (intros Done; now apply unary_same, finished_stays).
      intros _; apply unary_grows; [now destruct op | apply IH].
    - destruct Typed as [L R]; specialize (IHl L now later Order); specialize (IHr R now later Order).
      assert (Gated : (exists awaits, when = BySeal awaits)
        \/ rule (binary_step op) (timing_of when) = ALWAYS
           /\ forall at_ : moment content, run at_ (Binary when op l r) =
                gate when (finished (run at_ r)) (finished (run at_ l) && finished (run at_ r))
                  (offered when op (finished (run at_ l)) (finished (run at_ r)) (released (run at_ l)) (released (run at_ r))))
        by (destruct Rule as [Always|(awaits & Sealed & _)]; [destruct when|]; eauto).
      clear Rule; destruct Gated as [[awaits ->]|[Rule Gate]]; [now apply sealed_join_advances|].
      rewrite !Gate; apply gate_advances; rewrite ?andb_true_iff.
      + apply IHr.
      + intros []; split; [now apply IHl | now apply IHr].
      + intros [Left Right].
        pose proof (finished_stays _ _ _ L IHl Left); pose proof (finished_stays _ _ _ R IHr Right).
        rewrite (proj2 IHl Left), (proj2 IHr Right), Left, Right, !offered_at_last; now apply binary_same.
      + intros ->; apply binary_grows; [easy | apply IHl | apply IHr].
      + intros -> Done; apply binary_grows_left; [easy | apply IHl | now apply finished_stays].
      + intros ->; apply matches_first_grows; [easy | apply IHl | apply IHr | |]; intros Done.
        * split; [now apply IHl | now apply finished_stays].
        * split; [now apply IHr | now apply finished_stays].
    - apply group_advances; auto; apply advances_to_answer, IH; easy.
    - destruct Typed; apply recursion_advances; auto.
  Qed.

  (** For any honest log of deliveries, in any order and with any repeats, and any order of feeding found
      rows back: what has been released is part of the answer, and is the answer once the plan says so. *)
  Theorem released_rows_are_right p deliveries (proof : honest content deliveries) fed :
    well_typed content p ->
    let so_far := run (after content deliveries proof fed) p in
    within (released so_far) (answer content p)
    /\ (finished so_far = true -> Permutation (released so_far) (answer content p)).
  Proof.
    intros Typed; split; [now apply advances_to_answer, plan_advances | now apply finished_is_answer].
  Qed.

  (** More deliveries only add rows, so an operator can send the difference and never take a row back. *)
  Theorem nothing_is_retracted p deliveries more proof proof' fed fed_later :
    well_typed content p ->
    within (released (run (after content deliveries proof fed) p))
           (released (run (after content (deliveries ++ more) proof' (fed ++ fed_later)) p)).
  Proof.
    intros Typed; apply plan_advances; [easy|]; split; simpl; unfold mentions;
      intros x Before; now rewrite existsb_app, Before.
  Qed.

  (** Every piece has been heard, and every row that a recursion has found has been fed back. *)
  Fixpoint covered now (p : plan) : Prop :=
    match p with
    | Scan _ pieces => forall piece, In piece pieces -> heard now piece = true
    | Unary _ _ input | Group _ _ input => covered now input
    | Binary _ _ l r => covered now l /\ covered now r
    | Recursive _ derive unique depth seed edges =>
        (covered now seed /\ covered now edges)
        /\ forall r, In r (found derive unique (expanded now) (released (run now seed)) (released (run now edges)) depth) ->
             expanded now r = true
    end.

  (** "Final" means full coverage: no sooner, and no later. *)
  Theorem final_means_covered now p : finished (run now p) = true <-> covered now p.
  Proof. induction p; rewrite ?unary_finishes, ?binary_finishes; simpl; rewrite ?andb_true_iff, ?forallb_forall; tauto. Qed.

  (** An unordered LIMIT has many right answers. Passing on the first rows to arrive gives one of them. *)
  Theorem limit_takes_any (n : nat) (arrived to_come whole : bag) :
    Permutation (arrived ++ to_come) whole ->
    let result := firstn n (arrived ++ to_come) in
    within (firstn n arrived) result /\ within result whole /\ length result = Nat.min n (length whole).
  Proof.
    intros Whole; repeat split.
    - rewrite firstn_app; eexists; reflexivity.
    - exists (skipn n (arrived ++ to_come)); now rewrite firstn_skipn.
    - now rewrite firstn_length, Whole.
  Qed.
End Soundness.

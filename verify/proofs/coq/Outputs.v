(** The ledger as it runs: outputs that cover several splits and overlap, idempotent merges, relays, and outputs that
    are made again. Each definition names the Java that it follows. Ledger.v is the simple view that plans take. *)
From Coq Require Import Morphisms.
From Tideline Require Export Groups.

(** * schedule.Ledger *)

Definition member (split : nat) (splits : list nat) : bool := existsb (Nat.eqb split) splits.

Lemma member_in split splits : member split splits = true <-> In split splits.
Proof.
  unfold member; rewrite existsb_exists; split; [now intros (x & X & ->%Nat.eqb_eq) | eauto using Nat.eqb_refl].
Qed.

Record ledger := { counted : list nat; missing : Z }.

Definition opened (job : list nat) : ledger := {| counted := []; missing := Z.of_nat (length job) |}.

(** As in Java, this trusts a counter, and does not look at which splits were counted. *)
Definition complete (l : ledger) : bool := (missing l =? 0)%Z.

(** The splits that an offer newly counts. If there are none, the output is dropped. *)
Definition offer (idempotent : bool) (l : ledger) (splits : list nat) : list nat :=
  let fresh := filter (fun split => negb (member split (counted l))) splits in
  if (length fresh <? length splits) && negb idempotent then [] else fresh.

Definition count (fresh : list nat) (l : ledger) : ledger :=
  {| counted := fresh ++ counted l; missing := missing l - Z.of_nat (length fresh) |}.

(** What each of a series of offers newly counts, and what is then missing. The build compares this with Java. *)
Fixpoint replay (idempotent : bool) (l : ledger) (offers : list (list nat)) : list (list nat * Z * bool) :=
  match offers with
  | [] => []
  | splits :: later =>
      let fresh := offer idempotent l splits in
      (fresh, missing (count fresh l), complete (count fresh l)) :: replay idempotent (count fresh l) later
  end.

(** The splits of TaskOutput.together. *)
Definition union (covers : list (list nat)) : list nat := nodup Nat.eq_dec (concat covers).

Lemma filter_none_lost {A} (test : A -> bool) a : length a <= length (filter test a) -> filter test a = a.
Proof.
  induction a as [|x a IH]; simpl; [easy|]; destruct (test x); simpl; intros Long; [f_equal; apply IH; lia|].
  generalize (Permutation_length (filter_splits test a)); rewrite app_length; lia.
Qed.

Lemma offer_cases idempotent l splits : let fresh := offer idempotent l splits in
  fresh = []
  \/ fresh = filter (fun split => negb (member split (counted l))) splits /\ (idempotent = false -> fresh = splits).
Proof.
  unfold offer; cbv zeta; destruct idempotent; [rewrite andb_false_r; now right | rewrite andb_true_r].
  destruct (_ <? _) eqn:Shorter; [now left | right; split; [easy|]].
  intros _; now apply filter_none_lost, Nat.ltb_ge.
Qed.

Lemma unique_app {A} (a b : list A) : NoDup a -> NoDup b -> (forall x, In x a -> ~ In x b) -> NoDup (a ++ b).
Proof.
  induction 1 as [|x a Fresh _ IH]; simpl; intros Unique Apart; [easy|].
  constructor; [rewrite in_app_iff; intros [|]; [easy | now apply (Apart x); auto] | auto].
Qed.

Lemma unique_within {A} (a b : list A) : within a b -> NoDup b -> NoDup a.
Proof.
  intros [rest <-]; induction rest as [|x rest IH]; [now rewrite app_nil_r | now intros ?%NoDup_remove_1; auto].
Qed.

(** * What outputs hold *)

(** Rows, or partial states, and how they are merged. [alike] lets rows come in any order. *)
Record merging := {
  contents :> Type;
  alike : contents -> contents -> Prop;
  nothing : contents;
  plus : contents -> contents -> contents;
  alike_equivalence : Equivalence alike;
  plus_alike : Proper (alike ==> alike ==> alike) plus;
  plus_associative : forall a b c, alike (plus (plus a b) c) (plus a (plus b c));
  plus_commutative : forall a b, alike (plus a b) (plus b a);
  plus_nothing : forall a, alike (plus nothing a) a;
}.
#[export] Existing Instances alike_equivalence plus_alike.

Section Outputs.
  Variable m : merging.
  Notation "a == b" := (alike m a b) (at level 70).

  (** What any attempt at a split gives. *)
  Variable result : nat -> m.

  (** Job.idempotent, which every ledger of a job shares. Z3 proves the law before the flag may be set. *)
  Variable idempotent : bool.
  Hypothesis idempotence : idempotent = true -> forall a, plus m a a == a.

  (** Evaluation on one node: each of the splits once. *)
  Definition sum (splits : list nat) : m := fold_right (fun split => plus m (result split)) (nothing m) splits.

  Lemma sum_app a b : sum (a ++ b) == plus m (sum a) (sum b).
  Proof. induction a as [|x a IH]; simpl; [now rewrite plus_nothing | now rewrite IH, plus_associative]. Qed.

  Lemma sum_same a b : Permutation a b -> sum a == sum b.
  Proof.
    induction 1 as [|x a b _ IH|x y a|]; simpl; [easy | now rewrite IH | | etransitivity; eassumption].
    now rewrite <- !plus_associative, (plus_commutative m (result y)).
  Qed.

  (** Where repeats do no harm. *)
  Definition harmless (splits : list nat) : Prop := idempotent = false -> NoDup splits.

  Lemma sum_once splits : harmless splits -> sum splits == sum (nodup Nat.eq_dec splits).
  Proof.
    unfold harmless; destruct idempotent; intros Unique; [clear Unique | now rewrite nodup_fixed_point by auto].
    induction splits as [|x a IH]; simpl; [easy|].
    destruct (in_dec Nat.eq_dec x a) as [Again|]; simpl; rewrite <- IH; [|easy].
    destruct (in_split _ _ Again) as (before & after & ->); rewrite <- (sum_same _ _ (Permutation_middle _ _ _)).
    simpl; now rewrite <- plus_associative, idempotence.
  Qed.

  (** TaskOutput. *)
  Record task_output := { covers : list nat; holds : m }.

  Definition merged (outputs : list task_output) : m := fold_right (fun o => plus m (holds o)) (nothing m) outputs.
  Definition covered (outputs : list task_output) : list nat := flat_map covers outputs.

  (** An output names some of the job's splits, each once, and holds just what they give. *)
  Definition faithful (job : list nat) (o : task_output) : Prop :=
    NoDup (covers o) /\ incl (covers o) job /\ holds o == sum (covers o).

  Lemma merged_sum job outputs : (forall o, In o outputs -> faithful job o) -> merged outputs == sum (covered outputs).
  Proof.
    induction outputs as [|o rest IH]; simpl; intros Each; [easy|].
    destruct (Each o) as (_ & _ & ->); auto; now rewrite sum_app, IH by auto.
  Qed.

  (** * Scheduler.deliver and RelayTree.receive: an output is passed on whole if it counts anything new *)

  Record books := { entries : ledger; accepted : list task_output }.

  Definition deliver (b : books) (o : task_output) : books :=
    match offer idempotent (entries b) (covers o) with
    | [] => b
    | fresh => {| entries := count fresh (entries b); accepted := o :: accepted b |}
    end.

  Definition books_after (job : list nat) (deliveries : list task_output) : books :=
    fold_left deliver deliveries {| entries := opened job; accepted := [] |}.

  Record balanced (job : list nat) (b : books) : Prop := {
    counted_once : NoDup (counted (entries b));
    counter_is_right : missing (entries b) = (Z.of_nat (length job) - Z.of_nat (length (counted (entries b))))%Z;
    counted_is_covered : forall split, In split (counted (entries b)) <-> In split (covered (accepted b));
    accepted_faithful : forall o, In o (accepted b) -> faithful job o;
    no_harmful_overlap : harmless (covered (accepted b));
  }.

  Lemma deliver_balanced job b o : faithful job o -> balanced job b -> balanced job (deliver b o).
  Proof.
    intros Faithful Balanced; unfold deliver.
    destruct (offer_cases idempotent (entries b) (covers o)) as [->|[Filtered Whole]]; [easy|].
    destruct (offer _ _ _) as [|first others]; [easy|]; revert Filtered Whole; generalize (first :: others).
    intros fresh Filtered Whole; destruct Balanced as [Once Counter Covered Each Harmless].
    assert (Fresh : forall x, In x fresh <-> In x (covers o) /\ ~ In x (counted (entries b)))
      by (intros x; now rewrite Filtered, filter_In, negb_true_iff, <- not_true_iff_false, member_in).
    constructor; simpl.
    - apply unique_app; [rewrite Filtered; apply NoDup_filter, Faithful | easy | now intros x ?%Fresh].
    - rewrite app_length; lia.
    - intros x; rewrite !in_app_iff, Fresh, <- Covered; destruct (in_dec Nat.eq_dec x (counted (entries b))); tauto.
    - intros ? [<-|]; auto.
    - intros Strict; apply unique_app; [apply Faithful | auto |].
      intros x; rewrite <- (Whole Strict), Fresh, <- Covered; tauto.
  Qed.

  Lemma always_balanced job deliveries :
    (forall o, In o deliveries -> faithful job o) -> balanced job (books_after job deliveries).
  Proof.
    unfold books_after; induction deliveries as [|o earlier IH] using rev_ind; intros Each.
    - constructor; simpl; try easy; [constructor | lia | constructor].
    - rewrite fold_left_app; apply deliver_balanced; auto with datatypes.
  Qed.

  Lemma counted_in_job job b : balanced job b -> incl (counted (entries b)) job.
  Proof.
    intros [_ _ Covered Each _] x (o & Accepted & X)%Covered%in_flat_map; now apply (Each o Accepted).
  Qed.

  Lemma balanced_sum job b : balanced job b -> merged (accepted b) == sum (counted (entries b)).
  Proof.
    intros [Once _ Covered Each Harmless]; rewrite (merged_sum job), sum_once by easy.
    apply sum_same, NoDup_Permutation; [apply NoDup_nodup | easy | intros x; now rewrite nodup_In, Covered].
  Qed.

  Lemma complete_iff job b : NoDup job -> balanced job b ->
    complete (entries b) = true <-> Permutation (counted (entries b)) job.
  Proof.
    intros Unique Balanced; generalize (counted_in_job _ _ Balanced); destruct Balanced as [Once Counter _ _ _].
    unfold complete; rewrite Z.eqb_eq; split; [|intros ?%Permutation_length; lia].
    intros; apply NoDup_Permutation_bis; [easy | lia | easy].
  Qed.

  (** * Where outputs come from *)

  (** OutputBuffer.add: a split that a worker was given twice enters its output once. *)
  Definition add_attempt (o : task_output) (attempt : nat * m) : task_output :=
    if member (fst attempt) (covers o) then o
    else {| covers := fst attempt :: covers o; holds := plus m (snd attempt) (holds o) |}.

  (** TaskOutput.together. *)
  Definition together (outputs : list task_output) : task_output :=
    {| covers := union (map covers outputs); holds := merged outputs |}.

  (** All that can reach the ledger of a job. Nothing says that an output arrives, or only once, or in any order.
      Relays nest to any depth, and their shares may overlap, as when a silent one is doubled. *)
  Inductive sent : list nat -> task_output -> Prop :=
    | by_worker job attempts :
        (forall split value, In (split, value) attempts -> In split job /\ value == result split) ->
        sent job (fold_left add_attempt attempts {| covers := []; holds := nothing m |})
    (** Relay.passUp, at any time, with any of the outputs that its own ledger has accepted. *)
    | by_relay job share deliveries batch :
        incl share job -> (forall o, In o deliveries -> sent share o) ->
        within batch (accepted (books_after share deliveries)) -> sent job (together batch)
    (** Relay.mergeOrBypass, if the merge fails. *)
    | by_bypass job share o : incl share job -> sent share o -> sent job o.

  Lemma together_faithful job b batch : balanced job b -> within batch (accepted b) -> faithful job (together batch).
  Proof.
    intros [_ _ _ Each Harmless] Batch; generalize (within_incl _ _ Batch); intros Among.
    unfold faithful, together, union; simpl; rewrite <- flat_map_concat_map; repeat split; [apply NoDup_nodup | |].
    - intros x (o & O%Among & X)%nodup_In%in_flat_map; now apply (Each o O).
    - rewrite (merged_sum job) by auto; apply sum_once; intros Strict.
      apply unique_within with (covered (accepted b)); [apply within_flat_map; auto with bags | auto].
  Qed.

  Lemma faithful_in_more share job o : incl share job -> faithful share o -> faithful job o.
  Proof. intros Share (? & ? & ?); repeat split; eauto using incl_tran. Qed.

  Theorem outputs_are_faithful job o : sent job o -> faithful job o.
  Proof.
    induction 1 as [job attempts Each | job share deliveries batch Share _ IH Batch |];
      eauto using faithful_in_more, together_faithful, always_balanced.
    induction attempts as [|[number value] earlier IH] using rev_ind; [split; [constructor | now split]|].
    rewrite fold_left_app; simpl; unfold add_attempt at 1; simpl.
    destruct IH as (Unique & Inside & Holds), (Each number value) as [Own Right]; auto with datatypes.
    destruct (member _ _) eqn:Again; [easy|]; rewrite <- not_true_iff_false, member_in in Again.
    repeat split; simpl; [now constructor | now apply incl_cons | now rewrite Right, Holds].
  Qed.

  Section Job.
    Variables (job : list nat) (deliveries : list task_output).
    Hypothesis job_is_a_set : NoDup job.
    Hypothesis all_were_sent : forall o, In o deliveries -> sent job o.
    Let b := books_after job deliveries.

    Lemma job_balanced : balanced job b.
    Proof. apply always_balanced; auto using outputs_are_faithful. Qed.

    (** At every moment, which is what rows that leave early rest on. *)
    Theorem merged_is_what_was_counted :
      merged (accepted b) == sum (filter (fun split => member split (counted (entries b))) job).
    Proof.
      rewrite (balanced_sum _ _ job_balanced).
      apply sum_same, NoDup_Permutation; [apply job_balanced | now apply NoDup_filter|].
      intros x; rewrite filter_In, member_in; generalize (counted_in_job _ _ job_balanced x); tauto.
    Qed.

    Theorem complete_means_all_counted : complete (entries b) = true <-> Permutation (counted (entries b)) job.
    Proof. now apply complete_iff, job_balanced. Qed.

    Theorem complete_is_single_node : complete (entries b) = true -> merged (accepted b) == sum job.
    Proof. intros All%complete_means_all_counted; rewrite (balanced_sum _ _ job_balanced); now apply sum_same. Qed.
  End Job.

  (** Refusals cannot wedge a job: an output of splits that are all still missing is always counted. *)
  Theorem missing_splits_are_taken l splits :
    (forall split, In split splits -> ~ In split (counted l)) -> offer idempotent l splits = splits.
  Proof.
    intros Missing; unfold offer; rewrite (filter_constant _ true), Nat.ltb_irrefl; [easy|].
    intros x X%Missing; now rewrite negb_true_iff, <- not_true_iff_false, member_in.
  Qed.

  (** * Outputs that workers hold, and that are made again: gateway.MapOutput and Recomputation *)

  (** MapOutput.joined: the accepted outputs, in any lots. *)
  Definition in_lots (outputs lots : list task_output) : Prop :=
    exists batches, Permutation (concat batches) outputs /\ lots = map together batches.

  (** What one reducer may get from some lots. Each reducer takes each lot in one form, whichever the others take. *)
  Inductive fetched : list task_output -> m -> Prop :=
    | no_lots : fetched [] (nothing m)
    | as_made o rest others : fetched rest others -> fetched (o :: rest) (plus m (holds o) others)
    (** MapOutput.of forgets an output with no rows. *)
    | forgotten o rest others : holds o == nothing m -> fetched rest others -> fetched (o :: rest) others
    (** Pass.redo: the same splits, as a job with a new ledger. Its outputs may in turn be made again. *)
    | made_again o deliveries lots again rest others :
        (forall d, In d deliveries -> sent (covers o) d) ->
        complete (entries (books_after (covers o) deliveries)) = true ->
        in_lots (accepted (books_after (covers o) deliveries)) lots ->
        fetched lots again -> fetched rest others -> fetched (o :: rest) (plus m again others).

  Lemma lots_faithful job b lots : balanced job b -> in_lots (accepted b) lots ->
    (forall o, In o lots -> faithful job o) /\ merged lots == merged (accepted b).
  Proof.
    intros Balanced (batches & All & ->); split.
    - intros o (batch & <- & (before & after & ->)%in_split)%in_map_iff; apply (together_faithful _ _ _ Balanced).
      exists (concat before ++ concat after); rewrite <- All, concat_app; apply Permutation_app_swap_app.
    - assert (Each := accepted_faithful _ _ Balanced); rewrite (merged_sum job _ Each).
      unfold covered; rewrite <- (sum_same _ _ (Permutation_flat_map covers All)).
      rewrite <- (merged_sum job) by (intros o; rewrite All; apply Each).
      clear; induction batches as [|batch rest IH]; simpl; [easy|]; rewrite IH; clear.
      induction batch as [|o batch IH]; simpl; [apply plus_nothing | now rewrite plus_associative, IH].
  Qed.

  Lemma fetched_is_merged lots value : fetched lots value -> (forall o, In o lots -> exists job, faithful job o) ->
    value == merged lots.
  Proof.
    induction 1 as [|o rest others _ IH|o rest others Empty _ IH|o deliveries lots again rest others Sent Done Lots _ Again _ IH];
      simpl; intros Each; [easy | rewrite IH by auto ..]; [easy | now rewrite Empty, plus_nothing|].
    destruct (Each o) as (_ & Unique & _ & ->); [now left|].
    destruct (lots_faithful _ _ _ (job_balanced _ _ Sent) Lots) as [Faithful Merged].
    now rewrite Again, Merged, complete_is_single_node by eauto.
  Qed.

  Theorem recomputed_is_single_node job deliveries lots value :
    NoDup job -> (forall o, In o deliveries -> sent job o) -> complete (entries (books_after job deliveries)) = true ->
    in_lots (accepted (books_after job deliveries)) lots -> fetched lots value -> value == sum job.
  Proof.
    intros Unique Sent Done Lots Fetched.
    destruct (lots_faithful _ _ _ (job_balanced _ _ Sent) Lots) as [Faithful Merged].
    rewrite (fetched_is_merged _ _ Fetched), Merged by eauto; now apply complete_is_single_node.
  Qed.
End Outputs.

(** * The two things that jobs give *)

Definition plain_rows : merging.
Proof.
  refine {| contents := bag; alike := @Permutation row; nothing := []; plus := @app row |};
    intros; [now rewrite app_assoc | apply Permutation_app_comm | easy].
Defined.

(** A state for each key. *)
Definition partial_states (a : aggregate) : merging.
Proof.
  refine {| contents := row -> state a; alike := fun x y => forall k, x k = y k;
            nothing := fun _ => empty a; plus := fun x y k => merge a (x k) (y k) |};
    try solve [auto using associative, commutative, identity]; [split|]; repeat intro; congruence.
Defined.

(** The same statement as [scanned_once], which is what a moment of a plan asks of its ledger. *)
Theorem rows_are_counted_once (content : nat -> bag) job deliveries :
  NoDup job -> (forall o, In o deliveries -> sent plain_rows content false job o) ->
  let b := books_after plain_rows false job deliveries in
  Permutation (merged _ (accepted _ b)) (flat_map content (filter (fun split => member split (counted (entries _ b))) job)).
Proof. intros Unique Sent; now apply (merged_is_what_was_counted plain_rows content false). Qed.

Theorem groups_are_counted_once (content : nat -> bag) (g : grouping) idempotent job deliveries :
  let states rows k := total (aggregates g) (members g k rows) in
  let m := partial_states (aggregates g) in
  let b := books_after m idempotent job deliveries in
  (idempotent = true -> forall s, merge (aggregates g) s s = s) ->
  NoDup job -> (forall o, In o deliveries -> sent m (fun split => states (content split)) idempotent job o) ->
  complete (entries _ b) = true -> forall k, merged _ (accepted _ b) k = states (flat_map content job) k.
Proof.
  intros states m b Law Unique Sent Done k.
  unfold b; rewrite (complete_is_single_node m _ idempotent (fun flag s k => Law flag (s k)) job deliveries Unique Sent Done k).
  clear; induction job as [|split job IH]; simpl in *; [easy|]; rewrite IH.
  apply (any_merge_tree _ (Merged (Part _) (Part _))); unfold members; simpl; now rewrite filter_app.
Qed.

(** * The premises matter *)

Definition one_row (split : nat) : bag := [[Some (Z.of_nat split)]].
Definition of_splits (splits : list nat) : task_output plain_rows :=
  Build_task_output plain_rows splits (flat_map one_row splits).

(** {0,1} and then {1,2}: the second is refused, and the job is complete once 2 has come by itself. *)
Example overlap_is_refused :
  let b := books_after plain_rows false [0; 1; 2] (map of_splits [[0; 1]; [1; 2]; [2]; [2]]) in
  complete (entries _ b) = true /\ length (merged _ (accepted _ b)) = 3.
Proof. easy. Qed.

Example a_false_claim_of_idempotence_counts_twice :
  let b := books_after plain_rows true [0; 1; 2] (map of_splits [[0; 1]; [1; 2]]) in
  complete (entries _ b) = true /\ length (merged _ (accepted _ b)) = 4.
Proof. easy. Qed.

(** Why a worker must drop a repeated split: the ledger would call the job complete without split 1. *)
Example a_split_named_twice_fools_the_counter :
  complete (entries _ (books_after plain_rows false [0; 1] [of_splits [0; 0]])) = true.
Proof. easy. Qed.

(** The premises can be met: a relay's output of a worker's, which was given split 0 twice, completes a job. *)
Example a_relay_completes_a_job : exists o,
  sent plain_rows one_row false [0; 1] o /\ complete (entries _ (books_after plain_rows false [0; 1] [o])) = true.
Proof.
  eexists; split.
  - eapply (by_relay _ _ _ _ [0; 1] [_]); [easy | | apply within_refl].
    intros o [<-|[]]; apply (by_worker plain_rows _ _ _ [(0, one_row 0); (1, one_row 1); (0, one_row 0)]).
    intros split value [E|[E|[E|[]]]]; injection E as <- <-; simpl; auto.
  - easy.
Qed.

(** A sealed group has all its rows, and the two kinds of metadata from which seals come. *)
From Tideline Require Export Plans.

Section Seals.
  Variable content : nat -> bag.
  Implicit Types now : moment content.

  Lemma unary_finishes now when op input : finished (run now (Unary when op input)) = finished (run now input).
  Proof. now destruct when. Qed.

  Lemma binary_finishes now when op l r :
    finished (run now (Binary when op l r)) = finished (run now l) && finished (run now r).
  Proof. now destruct when. Qed.

  Lemma finished_is_answer now p :
    well_typed content p -> finished (run now p) = true -> Permutation (released (run now p)) (answer content p).
  Proof.
    induction p as [when pieces|when op input IH|when op l IHl r IHr|when g input IH|when derive unique depth seed IHs edges IHe];
      intros [_ Typed] Done; rewrite ?unary_finishes, ?binary_finishes in Done; simpl in *; unfold ready; rewrite ?Done; simpl.
    - rewrite (scanned_once _ now pieces Typed), (filter_constant _ true); [easy | now apply forallb_forall].
    - destruct when; simpl; rewrite ?(filter_constant _ true); auto using unary_same.
    - apply andb_prop in Done as [Left Right]; rewrite Left, Right, offered_at_last.
      destruct when; simpl; rewrite ?(filter_constant _ true) by easy; apply binary_same; tauto.
    - specialize (IH Typed Done); apply within_antisym; apply groups_settled; intros k _;
        (split; [easy | apply same_filter; auto with bags]).
    - apply andb_prop in Done as [[Seed Edges]%andb_prop ->%nothing_queued]; destruct Typed.
      apply within_antisym; apply found_grows; auto with bags.
  Qed.

  Lemma filter_groups g region key_region ready rows :
    (forall k rows r, In r (emit g k rows) -> region r = key_region k) ->
    filter region (groups g ready rows) = groups g (fun k => key_region k && ready k) rows.
  Proof.
    intros ByKey; unfold groups; rewrite <- filter_filter.
    induction (filter ready (keys g rows)) as [|k rest IH]; simpl; [easy|].
    rewrite filter_app, IH, (filter_constant region (key_region k)) by apply ByKey.
    now destruct (key_region k).
  Qed.

  Lemma members_in_region g key_region k rows :
    key_region k = true -> members g k (filter (fun r => key_region (key g r)) rows) = members g k rows.
  Proof.
    intros Inside; unfold members; rewrite filter_filter; apply filter_ext; intros r.
    destruct (row_eqb (key g r) k) eqn:Same; [apply row_eqb_eq in Same; now rewrite Same | easy].
  Qed.

  Lemma same_in_less (less region : row -> bool) a b :
    (forall r, less r = true -> region r = true) ->
    Permutation (filter region a) (filter region b) -> Permutation (filter less a) (filter less b).
  Proof.
    intros Inside Same%(same_filter less); rewrite !filter_filter in Same.
    rewrite !(filter_ext (fun r => less r && region r) less) in Same; [easy | |];
      intros r; destruct (less r) eqn:Less; simpl; auto.
  Qed.

  Theorem sealed_is_complete (now : moment content) p region pieces :
    confined content p region pieces -> well_typed content p ->
    (forall piece, In piece pieces -> heard now piece = true) ->
    Permutation (filter region (released (run now p))) (filter region (answer content p)).
  Proof.
    induction 1 as [all region pieces Only | | | ? region ? ? IH | when g input region key_region pieces ByKey Awaits _ IH
                   | l r region pieces _ IHl _ IHr | when op l r region left_region pieces Extends When Begins Right _ IH
                   | awaits op l r region left_region right_region pieces Extends Begins Partners Awaits _ IHl _ IHr];
      intros [_ Typed] Heard; simpl; rewrite ?orb_true_r.
    - rewrite (same_filter region _ _ (scanned_once _ now all Typed)); clear Typed.
      induction all as [|piece all IH]; simpl; [easy|].
      rewrite filter_app, <- IH by eauto with datatypes.
      destruct (heard now piece) eqn:Missing; simpl; [now rewrite filter_app|].
      rewrite (filter_constant region false (content piece)); [easy|].
      intros r R; destruct (region r) eqn:Inside; [|easy].
      rewrite Heard in Missing; eauto with datatypes.
    - rewrite !(filter_swap region); auto using same_filter.
    - rewrite !filter_map; auto using Permutation_map.
    - specialize (IH Typed Heard); apply NoDup_Permutation; try apply NoDup_filter, NoDup_nodup.
      intros r; unfold distinct; rewrite !filter_In, !nodup_In, <- !filter_In; now rewrite IH.
    - assert (Same : forall k, key_region k = true ->
        Permutation (members g k (released (run now input))) (members g k (answer content input))).
      { intros k Inside; rewrite <- (members_in_region g key_region k (released _) Inside).
        rewrite <- (members_in_region g key_region k (answer _ _) Inside); now apply same_filter, IH. }
      rewrite !(filter_groups g region key_region) by easy.
      apply within_antisym; apply groups_settled; intros k [Inside _]%andb_prop; rewrite Inside;
        split; auto with bags.
      apply orb_true_iff; right; destruct when; try easy.
      apply forallb_forall; intros piece Awaited; now apply Heard, (Awaits k).
    - rewrite !filter_app; apply Permutation_app; tauto.
    - destruct Typed as [L R]; specialize (Right now Heard); rewrite Right.
      match goal with |- Permutation (filter _ ?given) _ =>
        replace given with (apply_binary op (released (run now l)) (released (run now r)))
          by (destruct When as [<-|[<-|[<-|[]]]]; simpl; rewrite orb_true_r; now destruct op)
      end.
      rewrite (only_left_region op region left_region (released _)), (only_left_region op region left_region (answer _ _)) by easy.
      apply same_filter, binary_same; auto using finished_is_answer.
    - destruct Typed as [L R].
      rewrite (only_left_region op region left_region (filter _ _)), (only_left_region op region left_region (answer _ _)) by easy.
      apply same_filter; rewrite filter_swap, (filter_constant _ true).
      + rewrite (binary_same op _ _ _ _ (IHl L Heard) (Permutation_refl _)).
        apply only_partners; [easy|]; intros x [_ X]%filter_In; apply (same_in_less _ right_region); eauto.
      + intros x [_ X]%filter_In; apply orb_true_iff; right.
        apply forallb_forall; intros piece Awaited; now apply Heard, (Awaits x).
  Qed.

  (** ByPartition: if rows are placed by a hash of the key, a group waits for one partition. *)
  Theorem partition_confines (key : row -> row) (hash : row -> nat) (partition : nat -> nat) all k :
    (forall piece r, In r (content piece) -> hash (key r) = partition piece) ->
    confined content (Scan AtOnce all) (fun r => row_eqb (key r) k)
      (filter (fun piece => partition piece =? hash k) all).
  Proof.
    intros Placed; constructor; intros piece r Piece R <-%row_eqb_eq.
    apply filter_In; now rewrite (Placed piece r R), Nat.eqb_refl.
  Qed.

  (** ByRange: if the key never decreases with a column, a group waits for the pieces whose bounds admit it. *)
  Theorem range_confines (column : row -> value) (mapping : Z -> Z) (least greatest : nat -> Z) all region (k : Z) :
    (forall x y, x <= y -> mapping x <= mapping y)%Z ->
    (forall piece r x, In r (content piece) -> column r = Some x -> least piece <= x <= greatest piece)%Z ->
    (forall r, region r = true -> option_map mapping (column r) = Some k) ->
    confined content (Scan AtOnce all) region
      (filter (fun piece => (mapping (least piece) <=? k) && (k <=? mapping (greatest piece)))%Z all).
  Proof.
    intros Ordered Bounded Keyed; constructor; intros piece r Piece R Key%Keyed.
    destruct (column r) as [x|] eqn:Column; [injection Key as <- | easy].
    destruct (Bounded piece r x R Column); apply filter_In; rewrite andb_true_iff, !Z.leb_le; auto.
  Qed.
End Seals.
